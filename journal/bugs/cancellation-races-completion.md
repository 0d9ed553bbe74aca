# A cancellation failed if the replacement completed first

**Found by** a model-run test of the operator's tools. On real processes, 1 of 30 runs of `replace-replica B A` just after `replace-replica A B` exited with
`no replacement of a replica is pending`, and B stayed a replica.

**Cause.** The command planned again only if another command had taken its sequence number. A completed replacement takes none.

**Fix.** It also plans again if its cancellation is refused and nothing is pending. It then replaces B by A, as it would have a moment later. A redirection is planned again too.

**Test.** `cancellation_is_outdated_once_its_replacement_has_completed` covers the decision, in a new function. Only the real runs were seen to fail without the fix.
