# A restored, moved or rebuilt home missed a text that another device had deleted

**Found by** a model-run test of homes on real processes. Two devices that had imported one identity code missed each other's deleted texts too.

**Cause.** [The copy of a deleted text](deletion-drops-device-copy.md) is encrypted for the other devices' keys, and each device had one. A home that may be a copy erased its secret, so that it could not read what it encrypts for its original.
That also erased its access to the copies that were already under way. One key cannot serve both needs.

**Fix.** Each device has two keys, and a home encrypts for every key whose secret it lacks. The inherited one comes with the identity code, is in the key file, and survives backups and copies. The exclusive one is created
in each home. A replaced home reads with the first, and homes that share the first reach each other with the second.

**Cost.** An identity code has 34 bytes more for each device, and an encrypted copy 16. A long copy is split 128 bytes earlier.

**Rejected.**
- Keeping a former secret until the home has caught up: an offline device can encrypt for it days later.
- Keeping the copy under a shared key, which needs no device keys at all: the deleted text would stay readable in the home's files.
- Sending the copy together with the text: that costs every text an id.

**What remains.** A device for which the deleting home has no such key: one of 0.4.0, or one that has announced none since its upgrade. For devices with the same inherited key, that also holds until their present exclusive keys have been exchanged.
No fix exists that keeps the text out of the files, because the deleting home can then decrypt all that the other can.

**Tests.** `deleted_text_reaches_a_device_whose_home_was_replaced` and `deleted_text_reaches_a_device_of_the_same_code_and_the_original_of_a_copy`.
