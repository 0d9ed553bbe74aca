# A stranger's request woke only eight of a member's devices

**Found by** a model-run test of push, with nine registered devices: the oldest got no push.

**Cause.** A shared handle woke 8 devices, and a member can register 16.

**Fix.** One limit follows from the other. A device without an endpoint holds a nullifier too, so it cannot displace one.

**Cost.** A token can cause 16 pushes. **Test:** `shared_handle_wakes_all_devices_of_a_member`.
