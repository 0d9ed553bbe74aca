# Two followers that sent but did not receive stopped all checkpoints

Found by a model-run test of the registry's signing, as a regression of the comparison before a signature. With large packets
towards two followers dropped, no checkpoint was signed for up to 49 s.

**Cause.** A replica waited for all but one of the replicas whose heartbeats arrived. Those two still sent heartbeats, and never
got a proposal.

**Fix.** A replica that has answered no proposal for 2 s counts as not heard, like one that has crashed. An objection stands
until it is withdrawn. The script then passed.

**Cost.** The first checkpoint after such a fault waits 2 s. A lying leader's two pairs of followers now also count as cut apart
if only one direction between them fails.

**Test.** `two_followers_that_send_only_heartbeats_stop_no_signing`.
