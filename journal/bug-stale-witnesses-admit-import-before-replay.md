# Two stale witnesses let an import precede the replay (open)

**Found by:** an independent tester (a model), operators.

**Symptom:** After a failover to a lagging copy under a running ledger, `deposit --csv` credited a transfer whose manual deposit was then replayed: EUR 100 for 50.

**Cause:** A round of the witnesses ends after any two answers. Those that missed the deposit, or run 0.2.0, have nothing to replay, and so answer first.
The gate also admits an import on books that it knows to be restored.

**Untried:** Make an import, like a payout, wait for a majority of the witnesses that store checkpoints, and for the end of their replay.

**Tests:** `test_stale_witnesses_admit_import_before_replay.py` and `test_previous_release_nodes_admit_import_before_replay.py`, both expected to fail.
