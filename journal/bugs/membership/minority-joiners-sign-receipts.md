# Nodes that started in a partition's minority signed receipts

**Found by** an independent tester (a model), history.

**Symptom.** Three nodes joined 3 of 18 behind a partition, became active without their chunks, and saved an upload while their neighbors
were isolated.

**Cause.** Isolation counted only the nodes that a node remembered itself. A joiner, or a node with an empty or old disk, remembers none or
too few.

**Fix.** Each answer to a comparison says how many nodes the peer has seen active within 5 minutes. A node that catches up is isolated while
it lacks over 40% of that number by most of its peers. Other joiners neither vote nor count. A flag "I am isolated" would not do, because
the peers need up to a minute to notice the partition. A catch-up now also waits for each holder that enters the table late, as on a starved
CPU.

**Cost.** Two added wire fields; peers of 0.2.0 do not vote. After a real loss of over 40%, joiners wait as long as the survivors. A
partition that lasts over 5 minutes still cannot be told from such a loss, so both sides then attest, as before.

**Tests.** `Minority.*` in `src/replication/catch_up_test.cpp`; `tests/faults/membership/test_minority_joiners_refuse_receipts.py`.
