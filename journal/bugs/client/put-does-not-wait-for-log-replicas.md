# A `put` that starts without the log's quorum does not wait

**Found by:** an independent tester (a model), in a recorded history of 35 real nodes under faults.

**Symptom:** A `put` began while 27 nodes, with all three log replicas, were restarting. It ended with status 75 after 15 s instead of waiting
for 5 minutes, although the ledger had answered and 23 nodes ran by then. With all nodes down for 30 s, release 0.3.0 waits and succeeds.

**Cause:** `RetryPolicy` retries only after a first success, so that a wrong network file fails quickly. `put` got that success from the
ledger's beacon, which now needs the quorum, or from one attempt to reach the nodes. The ledger's authenticated refusal does not count.

**Tests:** `test_put_waits_for_log_replicas`.

**Fix:** It counts now. `put` asks for the beacon for 8 s, so that it has the refusal before the first attempt of another call ends after 15 s.
Other commands still report the refusal after 15 s, since nobody leaves them running for the night.
