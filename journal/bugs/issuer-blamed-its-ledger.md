# An issuer without its partner blamed its own disk

Found by a model-run test as an operator. While the partner was down, phones and the log got `the issuer cannot write its ledger`. The log's
other causes were `error sending request`, `410 Gone`, and `builder error` for a `--partner` without a scheme.

**Cause.** One `io::Error` stood for both ledgers, and reqwest's errors have their cause only in `source`.

**Fix.** `SpendError` separates the two, the log has the root cause, and `--partner` and `--hook` must be HTTP URLs.

**Tests:** `takeover_stops_the_former_partner_and_keeps_every_spent_code_in_both_directions`, `url_without_a_scheme_is_refused`.
