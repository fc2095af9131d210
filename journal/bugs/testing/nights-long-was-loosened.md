# `nights-long` excused too much

**Found by:** a review of the project's records (a model).

**Symptom:** After it had failed, the simulation judged only the second week's mean repair against 2%, and allowed one price step.

**Cause:** Its first form was wrong. Among 48 nodes, a joiner alone must fetch 2.1% of all copies, and two weeks of uploads take the disks from
45% past half, where the price rises by definition. But the second form also excused a bad day, or a price step, that the nights caused.

**Fix:** Each day of the second week must again move under 2%, apart from twice a node's share for each replacement on that day, or what remains
of that from the day before. Its price may not exceed the median that the true holders' chunks alone give. The mean is still judged too.

**Tests:** `larkspur-sim run nights-long --nodes 48`. With seed 1, days 9 and 10 have one replacement each, and move 5.0 and 6.1%, where 6.2 and 7.3% are allowed.
