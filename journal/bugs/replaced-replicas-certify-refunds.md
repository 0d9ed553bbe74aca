# The keys of replaced replicas could certify refunds

**Found by** a model-run test of keys, by reading, and confirmed with a test. A quorum of the keys of any replica set since the last restore could certify a refund for
any owner key, and so buy any number of vouchers. Replacing or rotating those keys changed nothing, so leaks added up over the network's life.

**Cause.** The issuer checked a certificate against its network file alone, which names only the first set.

**Fix.** It asks a random relay for the directory at its start and once a minute, and stores the newest set in `issuer-replicas-v1-0`. A certificate or a later directory counts only
if its handovers lead through that set, or have a later restore. A higher version alone would not do, because former keys can sign handovers of their own.

**Cost.** One connection a minute. Former keys work until the next one, and for as long as the issuer reaches no relay of its network file, which it logs.
A refund whose certificate is older than a replacement fails, and works when repeated.

**Test.** `replaced_replicas_certify_no_refund_once_the_issuer_has_seen_their_successors`.
