# A repeated `replace-replica` undid an address change

A lead from a reading of the code, reproduced on real processes.

**Cause.** The repeat [takes a sequence number](replacement-commits-after-its-reversal.md) by admitting the successor's entry again.
It read the number from the committed state, and the entry from one relay's checkpoint, which can be older.

**Fix.** The new operator command `AdvanceSequence` changes only the number. No stored log has it, so all replay as before.

**Test.** `repeated_replacement_keeps_an_address_change_that_no_checkpoint_has_yet` fails without the fix.
