# A rotation on another device ended a suspended phone's pushes

- **Found by:** a model-run test of known issues.
- **Symptom:** The channel woke the phone again only after it had been online.
- **Cause:** a rotation drops all push records, and only an online device sent its own again.
- **Fix:** the device that applies the rotation repeats the signed records of the member's other devices under the new secret.
- **Cost:** one id for each other device with push.
- **Rejected:** one message for all records, which would show the group that the devices have one owner.
- **Test:** `push::recipients::rotation_on_the_laptop_keeps_the_suspended_phone_woken`.
