# `revoke-node` made chunks unreadable

**Found by:** a review of the project's records (a model).

**Symptom:** After one volunteer's seven nodes were revoked in a loop, 60 of 64 chunks were only on revoked nodes, and `get` ended
with `unavailable`.

**Cause:** Nobody dials a revoked node, and the command checked no copies.

**Fix:** The ledger reads the node's whole list of chunks, and refuses the revocation if no other unrevoked node lists one of
them. Revocations run one at a time. A node that does not answer is revoked, since nobody reads from it anyway. `--force` skips
the check, so that a dishonest node cannot prevent its revocation.

**Cost:** One new request, `ListStoredChunks`, and a field in `RevokeNode`. The command takes a round of index queries for each
1,024 chunks, and a running node of 0.2.0 needs `--force`.

**Tests:** `tests/faults/membership/test_revocation_keeps_chunks_readable.py`; `src/ledger/last_copy_check_test.cpp`.

**Attempts:** Rejected on paper: asking revoked nodes last, which breaks the promise that nobody dials them.
