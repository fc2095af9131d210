# A slow `put` ends although it sends all the time

**Found by:** an independent tester (a model), after the first fixes.

**Symptom:** With 150 kB/s, `--retry-for 5s` and a node restart every 9 s, status 75.

**Cause:** The time of sending counted as failure once the transfer broke.

**Fix:** An attempt that has sent a chunk's worth for twice the timeout is repeated, up to 8 times.

**Rejected:** Counting all sent bytes as progress. Nodes that receive a chunk and then refuse it would keep an upload alive for ever.

**Test:** `test_slow_put_survives_node_restarts`.
