# In a mass join, a node behind NAT passed as dialable (open)

**Found by:** a run of the scenario `mass-join` (a model).

**Symptom:** On 8 saturated cores, one node behind a stateful NAT reported `direct`, and was still in 41 tables at the end. One run.

**Cause:** Not isolated. The node restarted 10 s after its first start, before it had logged a verdict, and passed 9 s later.
A guess: the first process had contacted the witness, and the witnesses, which were new too, had short contact logs.

**Fix:** None was tried.

**Tests:** scenario `mass-join` (`admission.tables`, `admission.states`, `admission.withdrawn_peers`).
