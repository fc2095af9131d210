# `put` was silent for 11 s (open)

**Found by** the scenario `resumed-uploads`, at `61c85c7`, on 4 cores of a busy machine.

**Symptom.** One of 351 cases failed `P5.silence`, with 11.1 s between two lines of a `put` that succeeded.

**Cause and fix.** Not examined.

**Test.** That scenario, in `tests/scenarios/test_open_bugs.py`.
