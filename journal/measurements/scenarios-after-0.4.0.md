# Scenarios on the fixes after 0.4.0

One machine of 32 cores, with the runs' data on tmpfs. Each row is one run, and all were valid.

| Code | Load average at the start; end | Scenario | Result |
|---|---|---|---|
| `3d7017c4` | 5; 18 | `churn-storm` | failed `P5.sent_bytes` for one upload of 38, [since fixed](../bugs/client/stalls-multiply-sent-bytes.md) |
| `3d7017c4` | 42; 186 | `withheld-quotes` | passed |
| `3d7017c4` | 148; 51 | `once-full-nodes` | passed; a node had at most 57 MiB |
| `3d7017c4` | 52; 128 | `two-homes` | passed; likewise |
| `78bc5f66` | 70; 104 | `saturated-cores --node-count 296`, on 8 cores that builds also used | failed `liveness.active` for 73 nodes and `P3.destinations` for 14 copies; one case of `P3.repair_120_s` was undecided |
| `78bc5f66` | 89; 57 | The same with seed 2 | failed `liveness.active` for 89 nodes, `P3.destinations` for 50 copies, `P3.repair_120_s` and `liveness.healthy_peers` |

## The failed checks of P3 in `saturated-cores`

Both runs had much less CPU than the scenario specifies, and preceded the fix of evictions in `0dbad0dc`. P1, P2, P4 and `P3.repair` passed.

The checker counts a healthy node as a holder once its time for the catch-up is over, whatever it says. For each of the 64 copies at rank 7, one of the seven nearer nodes was still catching up.
So the copy went to a standby by the active positions, and the failure repeats that of the late joins. The 20 listed violations of `P3.repair_120_s` name joiners too. Why their catch-up was late is not traced beyond the lack of CPU.

## Later runs

Each row is one run per scenario, and all were valid. The scenarios had cores of their own, while builds and tests overloaded the others, at load averages of 30 to 260. Two or three shared the 8 or 12 cores.

| Code | Cores | Scenario | Result |
|---|---|---|---|
| `f740bff9` | 16 | `churn-storm` | passed |
| `f740bff9` | 16 | `saturated-cores`, seed 1, on an otherwise less busy machine | failed `liveness.active` for 8 nodes |
| `35a93ee5` | 12 | `overload`, `refused-quotes`, `withheld-quotes`, `churn-storm`, `mass-join`, `absent-holders`, `overload-disks`, `overloaded-nodes-fail`, `shrinking-sections`, `slow-links`, `link-slow`, `link-fair`, `link-verify` | passed |
| `35a93ee5` | 12 | `link-last-chunks` | `P3.repair` and `P3.repair_120_s` were undecided for 2 chunks of 208: the run ended 36 s after the last kill |
| `1aca447e` | 12 | The same, with `--set duration_s=280` to decide them | passed. The option had no effect, since the run ends when it is idle |
| `1aca447e` | 12 | `churn-storm`, `mass-join`, `absent-holders` | passed |
| `1aca447e` | 16 | `saturated-cores`, seeds 1; 2 | failed `liveness.active` for 22; 40 nodes. `P3.repair_120_s` was undecided for 6 of 1,026 chunks in each, and `P3.repair` passed |
| `e82892d3` | 16 | The same, seed 3 | failed `liveness.active` for 19 nodes |
| `e82892d3` | 8 | `overload`, `withheld-quotes`, `refused-quotes`, `churn-storm` | passed |
| `e82892d3` | 16 | `scale-1000-light`, `section-cost` | passed |

Seeds 4 and 5 of `saturated-cores` did not run. The undecided cases were not traced, and `test_open_bugs.py` does not excuse them.
Whether the [earlier detours](../bugs/membership/unreached-sibling-loses-its-rank.md) or the busier machine raised the late joins from 8 is not known.
