# The issuer ignored a hook's canonical credential

**Found by** a model-run test of the operator's tools.

**Symptom.** With the answer `{"credential": 7}`, or a string after a byte order mark, the credentials `7`, `07` and `007` each registered a member.
The answer `["ok"]` made every credential the same.

**Cause.** The issuer deserialized a struct with a string field, which serde also reads from an array, and ignored any failure.

**Fix.** It skips a byte order mark, and takes a non-empty string or the literal text of a number from an object. Any other answer still accepts the
credential as submitted, because 0.2.0 allowed any body. If such an answer has the word `credential`, the issuer logs a warning.

**Cost.** A hook that answers with one constant number as `credential` now admits one member, as one with a constant string did.

**Test.** `only_a_string_or_number_in_an_object_is_a_canonical_credential` fails without the fix.
