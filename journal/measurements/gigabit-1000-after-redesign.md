# `gigabit-1000` after the redesign of the data path

`put`, `get` and `cat` of 3 GB at 1 Gbit/s among 1,000 real nodes, at `3acfb741` with default options. **`put` reached 74.0 to 76.8% of the link, and misses its goal of 84%.**
`get` reached 80.3 to 82.7%, and `cat` 66.1 to 68.4%.

## Method

```sh
PYTHONPATH=tests:tools python3 tools/bench_transfers.py gigabit-1000 --set seed=7001
```

Three runs, with the seeds 7001 to 7003, followed each other on one virtual machine of 32 otherwise idle cores (AMD EPYC), with Reno, an MTU of 1,500 and [time dilation](../../docs/testing/testbed.md#time-dilation). No run is omitted.
**The checker did not run, and the runs did not alternate with older code.** Times are dilated, except CPU times and real seconds.
The whole rate covers the command from its start to its exit, and the steady rate covers the middle 80% of the bytes.

| Seed | 7001 | 7002 | 7003 |
|---|---|---|---|
| Validity | valid | valid | valid |
| SHA-256 of the output of `get` and of `cat` | right | right | right |
| Late packets | 0.23% | 0.41% | 0.08% |
| Real seconds, with the joins | 200 | 193 | 193 |
| Seconds that the virtual cores waited for the host, summed | 129 | 136 | 49 |

## Rates and limits

The limit is the `bottleneck` that the client reports; `cat` reports it only in its progress lines. The next column counts the progress lines that named each limit.

| Command | Seed | Seconds | Whole, Mbit/s | Steady, Mbit/s | Limit | Lines: `link`; `nodes`; `source` | Peak, MiB | Descriptors | CPU s/GiB: all threads; the busiest | Mean dilation |
|---|---|---|---|---|---|---|---|---|---|---|
| `put` | 7001 | 31.9 | 751.4 | 1,047.0 | `link` | 27; 2; 1 | 857 | 1,095 | 11.6; 2.12 | 1.3 |
| `put` | 7002 | 32.4 | 740.0 | 1,030.4 | `link` | 28; 4; 0 | 837 | 1,096 | 10.3; 2.24 | 1.1 |
| `put` | 7003 | 31.2 | 768.1 | 1,025.8 | `link` | 26; 3; 0 | 830 | 1,119 | 10.4; 2.27 | 1.1 |
| `get` | 7001 | 29.0 | 826.8 | 935.4 | `link` | 27; 1; 0 | 456 | 1,055 | 6.2; 0.79 | 1.0 |
| `get` | 7002 | 29.9 | 803.4 | 942.6 | `link` | 27; 2; 0 | 469 | 1,054 | 5.8; 0.75 | 1.0 |
| `get` | 7003 | 29.2 | 821.3 | 944.4 | `link` | 28; 1; 0 | 457 | 1,069 | 5.9; 0.75 | 1.0 |
| `cat` | 7001 | 36.3 | 660.7 | 693.3 | | 26; 8; 0 | 799 | 1,152 | 8.7; 1.41 | 1.0 |
| `cat` | 7002 | 36.2 | 662.3 | 684.6 | | 25; 10; 0 | 830 | 1,176 | 8.4; 1.37 | 1.0 |
| `cat` | 7003 | 35.1 | 684.2 | 725.2 | | 26; 6; 0 | 788 | 1,189 | 8.5; 1.34 | 1.0 |

**The steady rate of `put` exceeds the link's rate, so it is not a throughput.** It counts receipts, which lag at the start and catch up later.
The whole rate is no better than the 76.7% of [one earlier run with the old forwarding](../decisions/link-controller.md#on-one-machine), where `f9b22bd3` had 66.9%. Both ran under other conditions.

The first byte of `cat` arrived after 2.14, 2.53 and 2.16 s, and a player of 10 Mbit/s would never have stalled.
Its output is uneven: each run has two periods of about 6 s below 300 Mbit/s, one from the 8th second and one near the end. Their cause was not investigated.

## Stages

Each cell has the median and the 99th percentile of the seconds that a chunk spent in the stage. `cat` reports no stages.

| Command | Stage | 7001 | 7002 | 7003 |
|---|---|---|---|---|
| `put` | `source` | 0.01; 0.05 | 0.00; 0.02 | 0.00; 0.01 |
| | `encryption` | 0.01; 0.03 | 0.00; 0.02 | 0.00; 0.01 |
| | `quote` | 0.34; 0.97 | 0.41; 1.26 | 0.34; 0.97 |
| | `payment` | 0.45; 0.89 | 0.34; 0.75 | 0.32; 0.75 |
| | `queue` | 0.97; 1.95 | 0.82; 2.32 | 0.82; 2.53 |
| | `transfer` | 1.95; 6.55 | 1.95; 6.55 | 2.12; 7.15 |
| | `forwarding` | 1.38; 7.79 | 1.38; 8.50 | 1.38; 8.50 |
| `get` | `lookup` | 0.00; 0.13 | 0.00; 0.16 | 0.00; 0.16 |
| | `queue` | 2.53; 3.28 | 2.53; 3.28 | 2.76; 3.28 |
| | `transfer` | 2.12; 7.15 | 2.12; 7.15 | 2.12; 7.79 |
| | `decryption` | 0.00; 0.00 | 0.00; 0.00 | 0.00; 0.00 |
| | `output` | 0.00; 0.01 | 0.00; 0.00 | 0.00; 0.00 |
