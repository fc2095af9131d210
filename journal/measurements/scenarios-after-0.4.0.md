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
