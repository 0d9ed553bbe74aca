# Overlapping `register` commands on one home spent two codes

Found by a model-run test of the clients, in about one of five attempts with two codes and a gap of under 100 ms.

**Cause.** One transaction looked for the voucher, and another reserved the credential. Between them, the other process could store
the voucher, which ends its reservation. Retries had a longer gap: they kept sending a credential that another call had replaced.

**Fix.** Each attempt looks for the voucher and reserves the credential in one transaction.

**Cost.** One transaction for each retry.

**Tests.** `registration_spends_no_second_code_whenever_another_process_stores_the_voucher` and
`registration_stops_retrying_a_credential_that_another_call_has_replaced` fail without the fix.
