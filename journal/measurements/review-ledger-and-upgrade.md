# Review of the ledger's fence and scans, and of the upgrade

A model that wrote none of the code ran the real programs of `cbd86d62` on one overloaded machine, on SQLite, without delay or loss.

## Recorded histories

A third of the nodes were undialable. Each record was checked against the promises.

| Network | Commands, of them `put` | Result |
|---|---|---|
| 24 nodes | 389, 61 | 41 of 42 checks pass. A new node took 145 s, not 120 s, to become active: for 127 s the faults left the log without a majority, so it could not register |
| 21 nodes, created by 0.3.0; 9 of them and half of the clients on 0.3.0 | 889, 152 | all 43 pass |
| 30 nodes in two sections | 915, 158 | all 42 pass |
| 21 nodes, some limited to 256 KiB/s | 641, 65 | all 42 pass |
| 24 nodes of both releases, with the ledger's fixes below | 1,296, 179 | 38 of 39 pass. One `verify` ended with SIGSEGV |
| 24 nodes, about `a0cf87a3` | 384, 54 | 42 of 43 pass. Three paused nodes stayed siblings for over 60 s, at most observers for all 98 s |

The crash was in a lookup of `PeerTransport::relay_health_`. `try_relays` sorts by `is_connected`, which a transport thread can change
during the sort, and `std::sort` then leaves its range. That cause is inferred: 3,708 further runs did not crash.

The late evictions are unexplained. Three nodes had just been starved, and six more failed within 40 s. Three pauses alone, or with those six
failures, were all detected within 44 s, as by 0.3.0.

## Findings

| Finding | After the fix |
|---|---|
| Dropped replicas that are nodes filled the quorum of a payout's poll, so a backup from before a force paid the same earnings again: with 8 nodes, or with a backup older than the other nodes. The unit tests' replicas were no nodes | holds; `test_dropped_replica_nodes_repeat_no_payout` |
| Two `publish` commands on such a copy outranked the forced set's file and erased the fence | holds; the same test |
| `check` passed with a zeroed root page in any of 53 tables and indexes, although a large restore and an updated backup rely on it | all are found, but at least one as the temporary error `unavailable` |
| A resumed `check` passed a balance that became wrong between its runs | holds |
| A resumed `at-risk` reported 26 of 90 chunks as its complete result after an outage between its runs | 90 of 90 |
| `backup --update` replaced the backup's `admin.key` with a damaged one | holds |
| After a restart without `peers.cache`, `publish` shut out absent nodes of 0.3.0 with 29% of the weight; after any restart it took absent upgraded nodes for old ones | read, not run |

After a force in a network of 8 nodes, the lost replicas stay in the sample, so even the first payout needs `--ignore-absent-nodes`.

## What held

- 40 kills inside epochs of 6,000 synthetic nodes: the released amounts equal the credits.
- Eight kills in one `backup --update`: each state balanced, the result equals the database, and an interrupted one restores.
- The upgrade guide on 14 nodes, 4 of them relayed, with both clients; a dialable and a relayed node off across the switch; a client with the old file; lowering all three parameters again.
- Six nodes of 0.3.0 that run across the switch call themselves active after 5 minutes, but tell no old client that a chunk is missing.
  Old reads end with status 75, not `unsupported_version`.

Not tried: write-offs, PostgreSQL, night members, and a NAT that translates addresses.

## Changed tests

| Tests | Verdict |
|---|---|
| Removed markers; version numbers and position counts; `ForwardLinks`, `ReverseCallTest`, `PartitionTest`, `CheckpointImportTest`, `test_log_replicas.py`, the renames in the ledger | as strict or stricter |
| `lookup_check.cpp` | stricter: the truth is at most 100 ms old |
| `check_reported_amounts` | as strict: still an equality. No check requires that a queued job is saved, since a later `put` would pay for it |
| `CoordinatorPoolTest` to `UploadSchedulerTest.FalseClaims*` | the same purpose, for the new mechanism |
| `ListenerTest.DialsWithDefaultLimits*` to `NatBackoffTest` | weaker: the table may fill first |
| The simulator's `Recipients` | weaker: the sender's own `allows_transit` excuses any node of the section, night members are excused, and pulled payloads are not seen |
| `JoinTest.TimersOf*`, `synchronized-start` | weaker: the first counts requests, not bytes; the second skips every window in which the ledger dials |
| `request_fuzzer` | `PullPayload` has no accepted seed |
| `PagedCheckTest.FindsViolationOfEachRule` | deletes an entry's payments, no longer just the last address |
| `test_put_detects_mapped_write`, `test_unknown_fields_stay_within_node_memory` | only the set-ups change; as strict |
| `test_open_bugs.py` | weaker for `partitions` and `slow-nodes-fail`, which may now fail `P5.sent_bytes`; otherwise stricter |
