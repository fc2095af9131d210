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
