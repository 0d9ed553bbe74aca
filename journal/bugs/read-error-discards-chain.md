# A read error at a start discarded the chain, the evidence and the last shares

Found by a reading of the fix for [the registry's log](read-error-erases-registry.md). With `EIO` on `evidence-0.seg` for 15 s at a restart of
all relays, an offender stayed active.

**Cause.** A start took unreadable bytes for damage, and replaced the file. It could not tell them from wrong bytes.

**Fix.** A pass over a segment reports its `Integrity`. A file with unreadable bytes is renamed, never overwritten (`PreservedSegment`), and is read again every 20 s,
slowing to every 10 minutes.

- The chain, evidence and buckets merge what becomes readable, and remove the former file after their next rewrite. Of two chains, the later one is kept and gets the other's history.
- Every read of shares includes the former files. If a start cannot read an epoch's shares, it marks the epoch, and later hands off all of them.

With the chain unreadable on all relays, real processes then showed a registry that stayed `recovering` after the error: the relays had confirmed height 0, like wiped ones.
Such a relay now confirms nothing until it has read its chain or gets a new checkpoint (`relay_with_an_unreadable_chain_confirms_no_height_until_it_reads_it_or_gets_a_new_checkpoint`).

Refusing to start was [tried before](read-error-blocks-start.md). Waiting for peers, as a replica does, is impossible, because a relay needs the chain to find them.

**Cost.** A permanently unreadable copy of the chain stays until an operator deletes it. An epoch with permanently unreadable shares is handed off
repeatedly for a day, and keeps its own relay's handover at `pending_shares`.

**Other files.** The owner, the incarnations and a store's markers are still written anew, because they hold no member's data. Unreadable incarnations no longer count
as a lost disk (`epoch_is_complete_after_its_stores_have_started_with_every_file_unreadable`), so only progress marks show a rollback at the same start.

**Tests.** `chain_records_outlast_a_read_error_at_the_start`, `chain_that_was_unreadable_at_the_start_of_every_relay_returns_with_its_history`,
`evidence_that_was_unreadable_at_two_starts_is_reported_later` and `last_shares_that_were_unreadable_at_a_start_are_handed_off_later`.
