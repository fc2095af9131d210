# Review of the upload path and the forwarding of 0.5.0

By an independent tester (a model), on one machine that compilers and other tests shared. Each scenario ran once, with its own seed, and with its stores on tmpfs.
The scenarios ran before the second fix below, which changes only the reported `bottleneck`.

## Scenarios

| Scenario | Result |
|---|---|
| `crashes` | Valid, and passed. |
| `link-evening` | Valid, and passed. The uploads had 87% of 20 Mbit/s and 86% of 100 Mbit/s, and reported `link`. |
| `paused-gigabit` | Valid, and passed, with a peak of 353 MiB. On busy cores, the upload had only 18% of its link and reported `cpu`, so this says little about memory at a gigabit. |
| `forwarder-failures` | **Invalid, and failed** `P1.handoff`, `P5.success`, `P5.silence`, `liveness.active` and `liveness.healthy_peers`. The load average reached 490, and 89 of 92 nodes did not answer an inventory that lasted 73 s. The 20 listed violations of `P1.handoff`, of 41, are at that inventory and the next. No read was wrong, and the checks of receipts, stores, repair and payments passed. That fits starvation, but does not prove it. A second run on 8 quiet cores, of the code after this review, was valid and passed all 44 checks that it exercised. |
| `resumed-uploads` | **No verdict**: it was ended after 8 minutes, while it observed the repair of late-detected corruptions. In its partial record, all 72 uploads succeeded, the 6 repeated ones paid nothing, and no `cat` was wrong. Of 1,300 chunks, 1,290 had seven live copies and 10 had six. The delayed refill of standbys would explain those, which was not checked. |

## Other checks

- Clients and nodes of 0.4.0 and of this release worked together in all three mixes of `tests/upgrade/mixed_uploads.py`, with the ledger of 0.4.0: seven copies, one payment for each chunk, and equal bytes.
- Ten nodes on loopback were paused for 12 s during uploads of 500 MiB. The container's limit came from a mock of `/sys/fs/cgroup`, so the kernel did not enforce it.

  | Limit | Its eighth | Peak of `put` | Peak of `get`, without a pause |
  |---|---|---|---|
  | none | | 403 MiB | 349 MiB |
  | 2 GiB | 256 MiB | 203 MiB | 192 MiB |
  | 512 MiB | 64 MiB | 102 MiB | 127 MiB |

- After five of ten nodes had been paused for 15 s, every chunk had seven copies 30 to 35 s after `put` had ended, in three runs. In an earlier run, 20 of 1,230 chunks still had six after 30 s, and were not observed further.
- `bottleneck` was right under `--bwlimit`, and with a paused ledger or paused log replicas.

## Fixed

- While a slow source left no chunk in a stage, the progress lines had no `bottleneck`, and that time did not count for the result.
- While paused nodes stalled an upload, a stream reported `source`, and a client with 2 GiB reported `memory`.
- The saturation scenarios required none of the checks of memory and exits.

## Open

- A `get` from nodes with low upload limits reports `link` instead of `nodes` (`slow-holders`).
- `test_slow_transfers_outlast_their_timeout` failed once under heavy load, when a payment took over 3 s. Seven runs did not reproduce that.
- Not tried: `slow-third`, mixed networks under faults or with the new ledger, and a real run that should report `router`.
