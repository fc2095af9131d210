# The link scenarios on 0.4.0

`4fb75535` against 0.3.0 (`02ebdfc3`), in three alternating rounds on 32 otherwise idle virtual cores, with at most four networks at once. Each run was:

```sh
PYTHONPATH=tests:tools python3 tools/compare_builds.py --programs BIN --scenarios SCENARIO --seeds SEED \
    --set duration_s=230 --set stop_when_idle=true --set 'final_reads.link="client-1000"'
```

`link-300` of 0.4.0 read at its own 300 Mbit/s. The seeds were new, except those of the weak section, which select it. There was no time for 0.3.0 in the last three scenarios.

| The slowest upload, % of its link | Seeds | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `link-100` | 721-723 | 89.7, 90.1, 89.5 | 90.3, 90.2, 89.9 |
| `link-300` | 711-713 | 64.7, 66.1, 68.6 | 87.7, 89.9, 89.2 |
| `link-weak-section` | 39, 43, 74 | 54.2, 53.8, 50.0 | 86.4, 85.4, 83.5 |
| `link-wireless` | 731-733 | unfinished, 66.0, 64.4 | 85.6, 86.1, 85.5 |
| `link-evening` | 741-743 | | 86.4, 82.7, 87.6 |
| `link-satellite` | 751-753 | | 74.2, 75.8, 75.0 |
| `link-small-files` | 761-763 | | 83.6, 84.2, 84.0 |

| The read, Mbit/s | 0.3.0 | 0.4.0 |
|---|---|---|
| 3 GiB at 300 Mbit/s | | 273, 273, 274 |
| 3 GiB at 1 Gbit/s, with the weak section | 596, 599, 588 | 682, 686, 647 |
| 1 GiB at 1 Gbit/s | 449, 478, 455 | 537, 564, 471 |

Only the unfinished run failed a check. The first round of 0.4.0 waited seven times as long for its virtual cores as the others.

[Three earlier rounds](../decisions/client-limits-on-short-and-mixed-paths.md#direct-copies-for-a-chunk-without-credit) had the same client, and one worse run: 85.4% in `link-300`. Two of their three runs of `link-evening` failed `P3.repair` and `P3.repair_120_s`.
Their reports were not kept. In another run the latter was undecided, because the run had ended within 120 s of the last fault. The scenario now lasts longer, which the options above override.

## The misses

| Goal | Missed by | Bound or cause | What each design gave |
|---|---|---|---|
| `link-100`, 90% | 0.1 s | Headers, parity and the manifest leave about 93%, so 3 s remain for the start and the tail | 0.3.0 89.5; [credit](../decisions/upload-credit.md) 87.6 to 88.5; [the tail's changes](../decisions/upload-tail-and-churn.md) 89.9 to 90.3 |
| `link-300`, 88% | 0.3 s | No bound. That run and the one of 85.4% were in the rounds that waited longest for their cores; the other four had 89.0 to 89.9 | 0.3.0 65 to 69; credit 87.5; [QUIC with BBR](../decisions/quic.md) 84 |
| The weak section, 85% | 1.8 s | No physical bound. Its two fiber nodes hold 18 MiB each until the slowest copy ends, and the last chunks wait for their credit. Seed 74 missed in both series | 0.3.0 50 to 54; credit 78 to 84; now 83.5 to 86.4; with direct copies 82.8 to 88.3 |
| The satellite, 85% | 15 s | [At most 82%](../decisions/upload-tail-and-churn.md#bounds-of-the-missed-goals) for a cold client. In a trace, 8 s passed before the first payload and 4 s after the last receipt, and a flow needed 15 to 30 s for a chunk | credit 66 to 69; now 74 to 76; QUIC with BBR 51 |
| 32 MiB in 5 s, the slowest in 7 | 2.9 s | [4.7 s](../decisions/upload-tail-and-churn.md#bounds-of-the-missed-goals) if all flows end together. The slowest has a coordinator with a slow uplink | slowest: 0.3.0 9.4 to 23 s; now 7.6 to 9.9; with direct copies 12.8 to 15.1 |
| `link-small-files`, within 3 points | up to 3.4 points | Not isolated, nor which of its two uploads was slower. It is within 3 points of the 85% of a lossy link, but not of 88 or 90 | one earlier run: 85 and 86 |
| `get` at 1 Gbit/s, 90% | 11 s | Not isolated. 1 GiB takes 15 to 18 s and 3 GiB 38 to 40, so about 5 s are fixed and the rest runs at about 770 Mbit/s. Three other networks shared the cores | 0.3.0 59; now 65 to 69 |

## A second series

`1a238ff5` against 0.3.0, likewise, with `testbed run` and the checker, the files' own durations, and seeds 811 to 853. All 15 runs of 0.4.0 passed. One `link-short` of 0.3.0 left its repair checks undecided.

| Measure | Goal | 0.3.0 | 0.4.0 |
|---|---|---|---|
| `link-short`: the median, s | 5 | 9.2, 8.2, 7.8 | **7.0, 7.2, 7.2** |
| Its slowest upload | 7 | 11.8, 10.8, 9.4 | **8.6, 9.1, 9.0** |
| `speed-storm`: the slowest upload, % | 85 | 79.9, 79.2, 82.1 | **81.7, 83.1**, 85.1 |
| `link-deep-queue`: % of the link | | 88.9, 88.6, 88.7 | 89.0, 88.7, 89.4 |
| The round trip that it adds, p95, ms | 100 | 112, 112, 108 | 98, **115**, 99 |
| `link-reads`: a cold first byte, p99, s | 1.5 | 1.64, 1.92, 1.75 | **1.70, 1.76, 1.88** |
| The slowest of its eight concurrent uploads of 32 MiB, s | | 17.6, 13.9, 15.9 | 19.8, 20.1, 15.8 |
| `node-cpu`: nodes' ms per chunk | 0.55 times | 256, 256, 244 | **164, 164, 152** |
| The same above idle | | 119, 109, 122 | 104, 102, 94 |
| The client's s per GiB | 0.65 times | 20.4, 17.1, 16.2 | **14.9, 15.2, 14.2** |
| `get` of 512 MiB from seven loopback nodes: peak MiB | | 376, 443, 440 | 311, 323, 339 |
| Its seconds | | 0.77, 0.54, 0.55 | 0.48, 0.45, 0.47 |

The eight concurrent uploads were slower than on 0.3.0 in two rounds. The cause is not isolated, nor are those of the storm, the added round trip and the first byte.
