# One `read()` of the mount blocked for 11 minutes, not 2

**Found by** an independent tester (a model), connectors.

**Symptom.** `EIO` came after 133 to 174 s with `--retry-for 30s`. It now comes after 36 s.

**Cause.** The chunk and then its stripe each used the whole duration, and the kernel repeats a failed
read-ahead as a synchronous read.

**Fix.** The stripe is tried during the chunk's retries. The mount remembers a failed piece for 3 s, which
answers the kernel's repeat.

**Cost.** A read of that piece within those 3 s fails without a new attempt.

**Tests.** `tests/faults/connectors/test_mount_read_ends_after_retry_for.py`;
`ChunkLoaderTest.ALostStripeFailsAfterOneRetryDuration`.
