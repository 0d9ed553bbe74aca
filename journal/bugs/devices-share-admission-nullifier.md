# A relay could link a member's two devices

- **Found by:** a model-run test of the known issues, in a relay's count of `ADMISSION_IN_USE`.
- **Symptom:** two addresses presented one admission nullifier, nearly always within a few commands.
- **Cause:** each process drew one of the two slots.
- **Fix:** a home stores its slot, an identity code has it, and a new home that imports the code takes the other. A device that finds its slot in use changes it for good. The relay never sees a slot's number.
- **Cost:** one write before a home's first admission proof.
- **Open:** [a third device](copy-shares-admission-nullifier.md) shares a slot. So can a rebuilt home, and devices that 0.4.0 has linked, until they first meet at a relay. A device that runs 0.4.0 keeps drawing.
- **Rejected:** dividing the relays among the devices of one slot. All would have to agree on their number, and a message often needs a particular proxy.
- **Tests:** `device_and_its_import_never_present_one_nullifier`, `device_that_has_found_its_slot_in_use_keeps_to_the_other`, and `known_issue_third_device_presents_no_nullifier_of_another` for the rest.
