# A registration on another network destroyed a paid code

- **Found by:** a model-run test of the known issues, which dropped the issuer's answer.
- **Symptom:** the home registered on a second network, and could never repeat its first request.
- **Cause:** `change_network` ignored an unanswered credential.
- **Fix:** `may_hold_stake` decides for a change of the network, an import and a restore alike.
- **Cost:** such a home refuses another network until its registration has an answer.
- **Test:** `home_takes_another_network_unless_it_holds_a_stake`, `unanswered_credential_goes_only_to_its_own_network_and_with_the_same_keys`.
