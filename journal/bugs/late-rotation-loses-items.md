# A late rotation lost accepted silent items, and texts without history

**Found by** a model-run check of the known issues. Both turned from accepted to unconfirmed, and never arrived.

**Cause.** Their content was erased at the acceptance, so nothing was left to repeat under the new secret.

**Fix.** The acceptance's transaction stores them in `sealed_payloads`, encrypted under the channel's secret, until the network's retention has passed. A late rotation decrypts and queues them.
A deletion or a leave removes them, and an item keeps its lifetime.

**Rejected.** Keeping the plaintext, as for direct texts: a home without history promises to have none. The ciphertext gives a thief of the home nothing that its secret would not fetch from the relays.

**Cost.** One row of at least 300 bytes for a week, for each such text or item. No further commit.

**Test.** `late_rotation_repeats_silent_items_and_texts_without_history`. It replaces a test that asserted the loss.
