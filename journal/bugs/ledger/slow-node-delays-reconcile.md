# One node could delay `reconcile` for 6 hours

**Found by** a review of the project's records (a model).

**Symptom.** Found by reading.

**Cause.** The scan waited for every node.

**Fix.** Once the coverage suffices, it waits at most 30 s more. Slower scans continue in the background.

**Tests.** `CatchUpTest.StalledNodeDoesNotDelayReconcile`.
