# A member of a small network notices a new stateful NAT late (open)

**Found by** an independent tester (a model), membership, as a lead: 1 of 4 such members among 20 had withdrawn after 3 minutes.

**Measured** in simulation, on three seeds, with four members and mappings of 60 s. All four withdraw within 3 minutes among 30 nodes, and within 6 among 20. Among 15, two seeds still had a direct one after 20 minutes, and among 10 none withdraws.

**Cause,** by reading. A witness must have been silent for 2 minutes. Probes and self-checks contact nearly every node more often, and without a witness the longest silent node serves the next round, so that a filter of some addresses shows.

**Fix.** None was tried. Sparing those nodes would hide such filters instead.

**Test.** `UnprovenNodeTest.NewStatefulNatIsNoticedWithinThreeMinutes*`, an expected failure.
