# Checks that could pass, or fail, for the wrong reason

**Found by** a review of release 0.3.0 (a model).

| Check | Fault | Fix |
|---|---|---|
| `tests/scenarios/test_open_bugs.py` | Any failed check counted as the known bug, so a lost chunk in `overload-churn` would have been an expected failure | Each scenario names its check, and each simulation its violation. The three simulations were run at `02ebdfc3` to read theirs |
| `nights-long` | The price cap of the last two days was a figure of the same run. Chunks that were saved twice would have raised price and cap alike | The cap follows from the scenario's constants: 45% full, plus 1.1% of that a day, is 52%, which is one price step. The daily comparison with the true holders' price remains as a second bound |
| A `pause` of the test bed | The nodes were in the launcher's process group. When the launching shell exits, that group is orphaned, and the kernel sends SIGCONT to its stopped members. The "paused" nodes then signed correctly, and `P1.group` failed in a valid run | Each process has its own group. A process that is not stopped at its `resume` makes the run invalid, whatever continued it. Paused clients had the same fault, and share the fix |
| `P4.surplus_price` | It took a [full node's refusal](node-quotes-above-its-fullness.md) for a quote | A refusal at the ceiling passes only if a fault filled that node's disk between the quote's beacon, less the 10 s in which a node notices free space, and the save |

The first rule for refusals looked back 30 s from the payment, and was wrong. In a run of `disk-faults` on saturated cores, a chunk waited for its turn
with quotes on a beacon of second 69, and was paid at second 287; the disk was full from 95 to 175. That run had no idle CPU after its first minute and a half, and also failed
`P3.repair_120_s`, `P3.destinations`, `liveness.active` and `liveness.returned_peers`.

A test of the state `T` alone would be wrong: `back_up_disk` pauses a node for milliseconds, and SIGSTOP stays pending
while no thread has a core. So a pending SIGSTOP also counts as stopped.

`PR_SET_PDEATHSIG` was considered, to end the nodes with a killed runner as the shared group did. It fires when the starting *thread* exits,
which is after a node's last action. On one machine the PID namespace ends them; on many hosts a runner that gets SIGKILL leaves them running.

Earlier failures of `P1.group` in scenarios with pauses, such as `absent-holders`, may have had this cause. Their records do not say how they were launched.

With its new cap, `nights-long --nodes 48` (seed 1) kept the price at 100 for twelve days and at 136 for two. It failed another check, which this change did not touch:
on days 9 and 10 the repair after a departure took 7,680 and 8,040 s, against bounds of 617 and 4,013 s. The cause is not isolated.
