# A node aborted when OpenSSL got no memory

**Found by:** a review of the project's records (a model).

**Symptom:** With `ulimit -d 1200`, release 0.2.0 ended with "invariant violated: OpenSSL accepts an Ed25519
key".

**Cause:** OpenSSL reports a failed allocation as the failure of an operation that cannot fail otherwise.

**Fix:** Its allocator now exits with `resource_exhausted`, as `operator new` does. A pass over the other uses
of `check_invariant` in the node and the ledger found none that data of a peer reaches.

**Tests:** `test_lack_of_memory_violates_no_invariant` in `tests/system/test_node_host.py`.

The test fails without the allocator, with "invariant violated".
