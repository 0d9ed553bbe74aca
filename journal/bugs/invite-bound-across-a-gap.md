# An invite went to its later acceptor

- **Found by:** a lead of a model-run test of contacts, shown in virtual time.
- **Symptom:** two people had used one code, minutes apart. The inviter could not read the first acceptance yet, as in a partition, and the second person became the contact. With nine acceptors, that needed no fault.
- **Cause:** the binding waited for the end of a catch-up's round, which can leave gaps. An invite lists eight acceptors, and a catch-up reads the newest first.
- **Fix:** an invite waits while its inboxes have an unread epoch up to the one after its acceptance. A lost or expired epoch does not count, nor does the previous one. A full list is contested, so the user chooses. An offline `publish_address` likewise stays unconfirmed while the devices' channel has a gap.
- **Cost:** an acceptance waits for as long as such an epoch has fewer than two complete stores within reach.
- **Failed attempt:** every frozen epoch counted at first. A tester showed that an acceptance in the seven seconds after each freeze then missed a confirmed catch-up and its push.
- **Tests:** `invite_is_bound_while_the_previous_epoch_is_frozen_and_not_yet_complete`, `invite_is_bound_only_once_the_epochs_before_its_acceptance_are_read`, `earliest_of_more_acceptors_than_are_listed_loses_the_invite_to_no_other`.
