# Review of membership, attestation and the store on real programs

By a model that wrote none of them. The programs of `35ee6067`, on one machine whose cores compilers shared at idle priority.
These are all runs but those of [`absent-holders`](wrong-signers.md).

| Trial | Result |
|---|---|
| `disk-faults`, `crashes`; 8 cores each | valid, passed |
| `resumed-uploads`, twice | No check failed. Both runs are **invalid**: the shaper was late for 1.8 and 1.9% of the packets |
| The five slow fault tests of minorities and isolation that had not run since the attestation's rewrite | passed |

## Histories

Four writers and four readers ran for 420 s under random faults, on links without delay. Every command, fault, table and store was
recorded, and a separate checker judged the record against the promises. It found all 44 violations that were planted in the first record.

| Nodes at the start | Emphasis | Commands; faults | Violations |
|---|---|---|---|
| 36 | a little of everything | 1,763; 52 | none |
| 42 in 25 subnets | mass restarts and partitions, two sections | 1,117; 146 | 8 surplus copies on one node |
| 45 | starved processes, rate limits | 755; 35 | none |
| 33 | stores of 24 to 48 MiB, which released positions 12 times | 1,542; 75 | none |
| 30 | stores of 16 to 32 MiB, mass restarts and partitions | 476; 100 | [one `put` did not wait](../bugs/client/put-does-not-wait-for-log-replicas.md) |

No run lost a chunk, returned a wrong byte, had a wrong signer or paid twice.

- The node with the surplus copies had evicted a live relayed node of its own subnet, which no relay reached in a mass restart, and so took that subnet's rank.
- **Three replicas cost availability.** In the last run the ledger wrote nothing for 292 s. For the last 115 s of the faults, two replicas were
  reachable, but both had restarted and the third was partitioned. That is the [quorum rule](../../docs/design/ledger-log.md#one-quorum-rule).

## Many hosts

Twenty network namespaces on a bridge ran the bundle, with a reduced `full-scale`: 96 nodes, 3 client hosts, 300 s, and a silent host.

| Trial | Result |
|---|---|
| One replica's host is lost, and another host is killed and resumed; merged with and without the lost host's log | passed; all 102 recorded ids are the planned ones |
| A host is lost with its log during the start, and a replica's host is 136 s late | passed; nodes register and join without the log |
| The plan of `full-scale` for 776 hosts | 2.3 s of CPU; 7.9 GB of stores a host; none of its 1,516 kills hits a bootstrap node, nor one with 777 hosts |
| Its set-up on one shared core each, for the ledger's host, two client hosts and a node host | 15 to 21 s and 110 MB |

Two faults of the test bed are fixed. The silent host of the first trial was a replica's, because faults on whole hosts ignored `include_bootstrap`.
And a deposit was retried for only 120 s, so a late replica would have ended a run whose uploads begin at 725 s.

Not tried: `merge` and the checker on a record of the full size, and replicas that share a core with 39 nodes under the full load.

## Changed tests

| Test | Verdict |
|---|---|
| `NewPayerOrStatementNumberHoldsNoRowBack` | Weaker than its first form; 0.3.0 has no such test. Accepted: after a sample with under four payers a new name is held back, not credited, and the treasurer's guide says so |
| `test_get_resumes_after_a_disconnection` | Was weaker than necessary: it accepted an empty file at both steps. It now requires no file before the reservation, and an empty one after it. 0.3.0 has no such test |
| The unfunded client in `runner.toml` | As strict, since the mock ignores balances. But no test required a deposit at all. One now requires it between the start and the `put` |
| The wait in `erase_log` | As strict: it is set-up, and 0.3.0 waited there until the nodes were active |
