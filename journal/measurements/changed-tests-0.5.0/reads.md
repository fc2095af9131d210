# Tests of reads

The redesign changed no test of the released code. An independent tester (a model) changed one new benchmark scenario, and nobody else has checked that change.

| Changed | Change and reason |
|---|---|
| `slow-holders` | Its nodes have `position_count = 16`. They had 16 positions before their restart and one after it, so the scenario measured a read while most copies moved. Its timing, size, seed and checks are the same. [The review](../review-reads.md) keeps the result of the earlier form, which still fails |
