# After a failover, a ledger process yielded to a dead one

**Found by** an independent tester (a model), operators.

**Symptom.** The serving process died with the primary database. The other refused all payments for 10 minutes (a regression).

**Cause.** It took the dead process's lost checkpoint for that of another running copy.

**Fix.** A process yields only if its database server is still the one that it had when that node last answered, by the start time of the server.
`reconcile` now ends the exclusion in all processes.

**Cost.** A second copy whose database has just restarted yields one checkpoint later, as a restarted process does.

**Tests.** `tests/faults/operators/test_uploads_resume_on_second_process_after_failover.py`.
