# Overlapping `register` calls spent two credentials

**Found by** a model-run test of the clients, with a hook that took about as long as the issuer's timeout.

**Cause.** A call took its own refusal as proof that the stored credential was unspent, and sent the next one. Another call's request with the first was still in the hook.

**Fix.** One call per home at a time asks for the voucher. It holds a byte of `inbox.lock`, which the kernel releases when its process ends.

**Cost.** A `register` that is stopped during its request delays another on that home by 100 s.

**Test:** `overlapping_registrations_spend_one_credential_while_the_hook_is_slow`.

## A stopped `register` made the next one fail

**Found by** a model-run test of that fix, with Ctrl-Z while the issuer was down.

**Cause.** The stopped call held the lock from its start, and the other's timeout was an error.

**Fix.** A call takes the lock only after its check of the connection. After 100 s, which no running call needs, the other continues without it.

**Test:** `stopped_registration_does_not_block_another_on_its_home`.

## A killed call's request stayed in the hook

**Found by** reading the first fix. A reverse proxy can keep a request whose client has gone.

**Cause.** If the hook refused or failed the repeated request meanwhile, the phone sent its next credential, and the issuer then spent both.

**Fix.** An issuer with a hook takes one request per blinded message at a time, and answers another with the retryable status 429.

**Rejected.** Spending no credential on a message that is already signed would still send the second one to the hook, and needs an index of the ledger.

**Test:** `credential_is_not_reported_as_unspent_while_the_hook_can_still_accept_it`.
