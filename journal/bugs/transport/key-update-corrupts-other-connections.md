# A TLS KeyUpdate corrupted other connections

**Found by:** an independent tester (a model), review.

**Symptom:** Any key that requested key updates took a node or the ledger offline: their other connections
failed with `bad record mac`.

**Cause:** `SSL_read_ex` can write. Its record stayed in the buffer that all streams share, and went to the
next peer.

**Fix:** `decrypt` moves whatever a read wrote to its own stream, which sends it before its next bytes. More
than 4 KiB of such replies close the connection.

**Tests:** `test_key_update_affects_no_other_connection.py` in `tests/faults`;
`PlainPeerTest.KeyUpdateRepliesStayOnTheirStream`.
