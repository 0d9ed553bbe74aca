# Control characters reached the terminal

**Found by** a model-run test of the command-line program. An issuer's refusal could rewrite the terminal, and `--json` printed C1 controls and U+2028 raw.

**Cause:** The reason was stored as received, and `serde_json` escapes only C0.

**Fix:** The issuer client escapes the reason and keeps 500 characters. JSON output escapes the same characters as text output.

**Cost:** Parsed JSON values are unchanged.

**Test:** `reason_of_a_refusal_is_escaped_and_bounded`, `json_has_no_raw_control_character_and_keeps_its_values`.
