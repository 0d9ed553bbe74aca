# A wake-up was matched with another message, or with none

- **Found by:** model-run tests of push and of known issues.
- **Symptom:** A request was never fetched if an earlier one of its epoch was waiting. A push for a deleted text, or for a request that was already shown, was incomplete. A request's text was shown again after another device had accepted it.
- **Cause:** only rows of `received` had uids to compare a hint with. Any unshown request stood in for the announced one.
- **Fix:** `push_arrivals` keeps the uids of the latest requests, acceptances and erased texts. It also remembers that a push has returned a request's text.
- **Cost:** up to 256 uids for each chat, in homes with push.
- **Rejected:** passing the mark on in `settle_request`, which runs before the text has a row.
- **Test:** `each_request_is_matched_with_its_own_wakeup`, `request_that_another_device_accepts_is_not_shown_again` and `push_for_a_deleted_text_is_complete` in `push::results`.
