# On saturated cores, a node whose port had closed withdrew late (open)

**Found by:** a developer (a model), with the scenario `partitions`.

**Symptom:** Its peers had evicted it after about 45 s, but it stayed `direct` and active for 130 s, against a limit of 120 (`admission.withdrawal`).
So it was not yet back through relays, and two copies went to the next rank (`P3.destinations`). The 15 other cases of four runs took 30 to 100 s.

**Cause:** The real log does not show it, and that node never announced overload. In a simulated section, the self-check needs two rounds with three reports each.
Servers behind the partition or without CPU time leave rounds inconclusive. Under overload their attempts are also sequential, and each is followed by a wait of up to 30 s.

**Attempt:** A member whose last pass is over 50 s old ran its attempts concurrently and skipped the wait. Of 16 simulated cases, 2 instead of 10 then took over 120 s,
and the slowest 133 s instead of 220. It was not kept: it adds dials under overload, was not run in a mass start, and would not have applied to the real case.

**Tests:** `PartitionTest.NodesOnASaturatedCoreWithdraw…`, an expected failure; scenario `partitions`.
