# Fast clocks deleted every attachment, and the shares that expose offenders

**Found by** a model-run test of files. Most relays started with clocks over three days ahead while the registry was down. Texts survived, and all shards were deleted.

**Cause.** Only the store of messages limited its expiry by the lease. The shard store used the unsigned network time, and so did a validator for its shares and backlogs.

**Fix.** All three take their bound from `Chain::get_first_retained_epoch`, which stops at the end of the lease.

**Cost.** Shards and shares stay on disk for as long as the lease has ended.

**Tests.** `fast_clocks_delete_no_shard_while_the_lease_is_not_extended`, `shares_do_not_expire_after_the_end_of_the_lease`.
