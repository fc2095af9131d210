# Forecasting a storm's repair in `status`

The administrator must raise `extra_standby_count` months before a storm shows the need. Simulating one in the ledger would take minutes, so `status` uses a formula on sums from the census:

1. The worst of `2^d` sections loses 5% of its bands plus `sqrt(1 + d)` standard deviations. Unequal weights widen that: 9% at year five.
2. A binomial tail gives the missing member copies.
3. The section's uplinks carry them, slowed by `1 + 100 / sqrt(positions per node)`, after 60 s of detection.

The third factor is a fit by eye to a fluid model, not a derivation. Minutes for 30,000 nodes at year five; the formula was evaluated by hand:

| | Formula | Reference |
|---|---|---|
| 5 + 2 copies, 1,024 slots | 28 | 33, fluid model with the old weights |
| 5 + 2, 8,192 slots | 16 | 10.5, likewise |
| 5 + 3, 4,096 slots | 4.2 | [the simulator](year-five-repair.md), which is faster |

So it is good to a factor of about two, and errs toward an early warning on new networks. It ignores downlinks, which the weights already follow, and surplus copies.
It was not checked for networks of one section. A census at night has 30% fewer uplinks, and so forecasts more.
