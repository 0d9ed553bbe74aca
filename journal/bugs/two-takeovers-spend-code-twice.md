# Both issuers accepted `--take-over`, and a code worked twice

**Found by** a model-run check of the known issues. B was down while A took over and spent a code. A then failed, B took over, and the code bought a second membership.
A model-run review added that two partners with empty ledgers skipped the check for members.

**Cause.** A takeover was recorded only on the issuer's own disks. B's disks then looked as they do after a joint outage, so only a third party can tell the two cases apart.

**Fix.** The registry accepts a voucher for one commitment only, which is an atomic test-and-set. Both ledgers store a secret *generation*, from which they derive the same voucher.
A takeover registers a commitment of its own with it, verifies that in a signed checkpoint, stores the next generation, and withdraws again. The other issuer gets that generation only with a merge,
and is refused until then. A partner whose ledger is still empty after its first merge answers 503 until the network has shown no member.

| Option | Verdict |
|---|---|
| A counter in the directory | It changes replayed state, so it needs protocol version 5, which a new network lacks. A restore would have to keep it too. |
| A new random id for each merge | The two merges are not atomic, so both issuers could hold unspent ids. |
| Deriving the voucher from the issuer's key | A rotation between the two takeovers would give B a fresh one, and a leaked former key could claim the refund. The key seeds only the first generation. |
| **A spent voucher** | Chosen. It works with replicas of 0.4.0, and a restore replays registrations. |

**Cost.** A takeover needs the registry, and leaves one withdrawn member. If the partner's ledger is lost, `--allow-outdated-ledger` skips the spent generations.
A takeover by release 0.4.0 records nothing.

**Tests.** `issuer_that_was_down_during_a_takeover_may_take_over_only_after_a_merge` and the four after it in `issuer::tests::partners`, and `registry_lets_only_one_of_two_issuers_take_over`.
