# An issuer continued from one ledger without asking the registry

**Found by** a model-run test of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| After a takeover by 0.4.0 and the upgrade, the partner could take over too, and a code worked twice. | The ledger said "single", so its [generation](two-takeovers-spend-code-twice.md) was never spent. | The first start records such a takeover. |
| The issuer that had taken over lost its ledger, and was paired with the outdated one. Codes worked again without an override, and no later takeover succeeded. | Any merged claim counted as proof that the ledger was complete. | An issuer that fills an empty ledger spends the partner's generation first. If that is spent, it needs `--allow-empty-ledger`. |
| For 10 s after a refused takeover, relays also refused the repetition of an interrupted one. | They cached `VoucherSpent` for all commitments of the voucher. | Another commitment gets `Overloaded`, and is tried again. |
| A false refusal of an attempt that the registry had recorded blocked both issuers for good. | The issuer dropped each refused attempt. | It keeps up to two, and the next start repeats them. |
| A replaced issuer that started again with its old `--partner` got the current generation but no later claim, so its takeover honored spent codes. An empty one that its partner could not reach spent the partner's generation. | Any holder of the key got the ledger. | Only the run that answers at `--partner` gets it. |
| After a rotation of the key, a ledger that 0.4.0 had last merged took over a second time. | It derived its first generation from the new key. | With any but the network's first key, such a ledger needs `--allow-outdated-ledger`. |

The first two follow from one rule: a ledger is current exactly if its generation is unspent, and whoever continues from one ledger alone spends it.
The registry has no query for a spent voucher, so the check is itself a registration.

**Cost.** Adding or replacing a partner needs the registry, and leaves one withdrawn member. So does the first start after a takeover by 0.4.0.

**Open.** While the issuer that has taken over still runs 0.4.0, nothing stops its partner.
If the old issuer reaches an empty partner and then loses it before it has merged in turn, its takeover needs the override.

**Tests.** `takeover_of_an_earlier_release_is_recorded_after_the_upgrade` and the six after it in `issuer::tests::partners`, and `forged_spent_and_replayed_vouchers_do_not_reach_a_replica`.
