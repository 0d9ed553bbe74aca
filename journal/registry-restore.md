# Restoring the registry

## Problem

The documented backup could not be restored. After all five replicas were wiped and one got the copy, they waited for ever,
because relays held a later height and going on would fork the chain. With three replicas' keys gone, nothing could sign again.

## Options

| Option | Verdict |
|---|---|
| Let `force-recovery` override the height | The replicas sign other checkpoints at heights that relays hold, and no relay follows. It does not help with lost keys. Not built. |
| A new network file | The network id changes, so every proof, certificate and stored message is void. Not built. |
| Roll the relays back to the backup | Slashed members return, and the rosters of retained epochs change, which hides their messages. Not built. |
| An operator command to running replicas | The others must take one replica's state on the operator's word, a second path beside the rule that two replicas must hold a snapshot. A new relay cannot receive it, since nobody links with it. Not built. |
| An offline command that writes the replicas' files | Chosen. The replicas start as after a power cut, so Raft and recovery need no special case. It costs the operator five copies and restarts. |

## What the first design missed

- The new replicas were to sign the first checkpoint. Relays link only with relays in their directory, so a new relay could
  never have collected the signatures that admit it. The operator signs that checkpoint.
- The checkpoint was to have the current time, which would have rested on one clock. It has the head's time plus 1 ms.
- A relay's disk kept the deltas of only three epochs after a rewrite, so withdrawals since a daily backup were lost. It now
  keeps 8 MiB of them: by calculation 23 minutes at 50 changes per second, and the whole 24-hour history below 0.8.
- A member that changes phones leaves its leaf too. A commitment that leaves one leaf and enters another in one delta is moved.
- Operator commands since the backup are public and would be valid again. The sequence jumps to the time in milliseconds, as
  do the Raft term and index, so that a surviving log never wins.
- A relay that was unreachable during the restore can hold later checkpoints. Chains are therefore ordered by their last
  restore first, and by height second.

## Stolen keys

A restore first revoked nothing. Any prefix of the handovers verified, so three former keys could certify refunds, show a phone a
false directory, and even sign a successor of the restored checkpoint that relays followed. Each verifier now refuses a set from
before the last restore that it knows. Relays and phones know it from their directory.

| How the issuer and a new phone learn of it | Verdict |
|---|---|
| From the first certificate that has the restore | Forged refunds work until an honest one comes. Not built. |
| The issuer asks relays | It would need the client, and a rule for when none answers. Not built. |
| `restore_time_ms` in the network file, outside the id | Chosen. The restore writes the file, and the operator must install it. |

## Not recovered

Deltas name commitments but no owner keys. A member kept without its owner key could never withdraw, and its voucher would
register a second member. So registrations since the backup are dropped, and their vouchers work again, even that of a
member that has been slashed since. Publishing a hash of each voucher in the delta would close that, but changes the checkpoints that
stored logs replay to. It was built later, as [version 2 of the checkpoints](bugs/restore-drops-later-members.md). A refund beside a membership needs a backup that is older than the unbonding period, which is refused
by default.
