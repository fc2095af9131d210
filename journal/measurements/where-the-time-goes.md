# Where the time goes

**This is not the full size.** No cluster was available, so it is the scenario `main-job` on one machine of 32 cores: 1,200 real nodes instead of 30,000, a third undialable, on shaped links.
They join. Then 5% die within 45 s, while one file of 2 GB and 20 cards of 120 MiB are saved. Then all are fetched with cold homes. One run at `d77ea27a`; it is valid, and passed every check. Another scenario of 150 nodes ran during its first 20 s.

```sh
PYTHONPATH=tests:tools python3 tools/profile_scenario.py tests/scenarios/main-job.toml build/runs/main-job
```

Times are seconds from each machine's own start. The shares are means up to the 90% mark, and they overlap.

| Phase | Limit | Half | 90% | Last | Computing | Waiting for a core | On disk | Link busy | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| 1,200 nodes join | about 1 | 28 | 50 | 80 | 2% | 0.3% | 0.3% | 1% | Waiting for others. The last three are undialable: they probed for 19 to 28 s, and synced for 18 to 42 s. Dialable nodes have a median of 24, the others of 34 |
| 20 cards are saved at 20 Mbit/s | 50.3 | 59.6 | 62.7 | 69.8 | 6% | 2% | 11% | 84%, payload | A fault and more work. The last one met an unavailable group, and sent 1.40 times its bytes; the two before it 1.17 and 1.23 |
| 2 GB are saved at 1 Gbit/s | 16.0 | | | **112.8** | 19% | 3% | 19% | 13% | One machine. It saved 14 MiB/s for 90 s, then about 35, and reported no delay |
| Repair, after the last failure | about 1 | 0 | 0 | 19 | 0.8% | 0.8% | 6% | 4% | Standbys had nearly every chunk. At most 56 of 4,451 lacked a member in a sample, and one did 4 s after the last failure. Samples are 10 to 23 s apart |
| 20 cards are fetched at 100 Mbit/s | 10.1 | 18.9 | 19.6 | 21.4 | 11% | 2% | 0.3% | 53%, payload | No long tail. The first byte took 1.1 s |
| 2 GB are fetched at 1 Gbit/s | 16.0 | | | **70.0** | 21% | 2% | 0% | 19 to 25% | One machine, with no reported delay |

| Single requests | Typical | Slowest 1% |
|---|---|---|
| 117 range reads of 1 MiB: the first byte; the end | 1.10; 1.73 | 1.69; 2.61 |

During the cards' upload, a node computed 0.7% of the time and was on its disk 9%. The ledger computed 18%, and was on its disk 23%. The machine's cores were 64% idle.

## How it was counted

- A transfer's limit is its bytes over its client's link. Repair's is the missing bytes of the neediest node over its downlink. A join's is an estimate: some ten round trips of 100 ms.
- Computing and waiting for a core are the kernel's `schedstat` of all threads. "On disk" is the share of samples, one a second, in which a thread was in state D. They cover all clients, the ledger and every tenth node. The repair row shows the nodes, which took uploads meanwhile.
- "Link busy" is from the shaper's counters. The runner sampled those only every 30 to 100 s under load, so the cards have their payload over the median time instead.

## What it shows

The machines mostly wait. A card's upload is within 1.2 times its limit, and its fetch within 1.9. Of the upload, 1 s precedes the first payment, and 8.5 s follow the last.
A join waits for its self-check and its siblings, not for any resource.

**The gigabit transfers take 7 and 4.4 times their limit, and what they wait for is not measured.** Two suspects are untested:

- The test bed. One Python process produces and hashes all 21 streams, and samples 1,200 nodes. Its late samples show that it was overloaded.
- The default budget of dials, since most chunks need a new connection among 1,200 nodes. But `full-scale` reached 96% with default options.

The next run should save that file from a disk, and log the client's window. Nothing was tuned for speed, and no limit was sought beyond this run and `overload`.
