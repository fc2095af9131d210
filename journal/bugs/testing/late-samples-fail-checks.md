# Late samples made the checker reject correct receipts

**Found by:** a developer (a model), with the scenario `partitions` on saturated cores.

**Symptom:** Five chunks failed `P1.group`, and two clients `P5.silence`. For four chunks the checker dated a receipt after the chunk
was saved, and for one it took a syncing node for active.

**Cause:** The checker assumed that a sample is read within one interval before its event, but samples took up to a minute. And the
runner, one Python process that also timestamps the clients' progress lines, had the priority of each of 300 nodes.
That run's record is gone, so the second is only the likely cause of the silence.

**Fix:** Each `status` and `inventory` records its start, and `P1.group` uses it. The runner has a higher priority than the nodes and clients.
With unchanged programs, `partitions` then passed both checks, although slow nodes still stretched a sample to 20 s. It still failed
`liveness.healthy_peers`, [by the product's fault](../membership/partition-reports-evict-healthy-peers.md).

**Cost:** The record has version 3, and older ones cannot be checked. Under saturation the nodes get less CPU time than before.

**Tests:** `test_arrival_is_bounded_by_the_start_of_the_previous_inventory`, `test_node_refutes_a_rank_only_between_two_active_samples`.
