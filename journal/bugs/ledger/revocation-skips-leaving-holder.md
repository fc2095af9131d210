# `revoke-node` did not check a leaving node that the census had lost

**Found by** an independent tester (a model), membership.

**Symptom.** After a restart of the ledger or of the node, a running, leaving node was revoked without `--force`, with the only copies of 105 chunks.

**Cause.** The [check](../replication/revoked-holders-are-unreadable.md) passed any node that the last census lacked, and a census knows a node without positions only from the previous one.

**Fix.** The check looks such a node up in the directories of sources of its section. It refuses if
no directory answers, and it waits for a first census that is still running. The refusal for a node of 0.2.0 no longer advises to repeat the command.

**Cost.** Up to 10 requests. A `source_address` that ends in 24 zero bytes asks a directory for all of its sources.

**Later.** The census itself now asks the directories, so `status` and `at-risk` count such a node's copies too
(`HealthTest.NewProcessCountsCopiesOfLeavingNode`). It asks only directories that have just answered. A node that does not answer
[is checked as well](revocation-skips-moved-holder.md).

**Attempts.** The reader's lookup waits for silent directories. Both after and during the census, it made the revocation of a silent node exceed one request's timeout.

**Tests.** `tests/faults/membership/test_revocation_checks_leaving_holder.py`.
