# Two stale witnesses let an import precede the replay

**Found by:** an independent tester (a model), operators.

**Symptom:** After a failover to a lagging copy under a running ledger, `deposit --csv` credited a transfer whose manual deposit was then replayed: EUR 100 for 50.

**Cause:** A round of the witnesses ends after any two answers. Those that missed the deposit, or run 0.2.0, have nothing to replay, and so answer first.
The gate also admits an import on books that it knows to be restored.

**Fix:** An import waits up to 2 s for all witnesses, since a deposit may have reached only a minority. It then needs the answers of a
majority of those that store checkpoints, as a payout does, and on restored books the end of every running replay.

**Cost:** No import without that majority; single deposits work. A silent witness delays each batch of rows by 2 s until it is replaced.

**Failed attempt:** Asking for the majority first, within the same 2 s, refused every import while most witnesses had a round trip of 1.4 s.
Waiting for the scan of the proofs was rejected: with absent nodes, step 3 of a restore could then not precede step 4.

**Tests:** `test_import_waits_for_replicas_that_have_the_deposit.py`, `test_previous_release_nodes_admit_no_import_before_replay.py`,
`StaleWitnessTest.*`, `SmallNetworkCatchUpTest.ImportNeedsMajorityOfWitnesses`.

**Why the rest has no fix:** If every node that stores a manual deposit is absent, as after `reconcile --ignore-absent-nodes`, an import still
precedes its replay (`CatchUpTest.ImportAfterIgnoringAbsentNodesCreditsManualDepositOnce`). The ledger then has a deposit "by-phone" and a row "bank-3"
with one account and amount. One transfer and two transfers give it exactly the same inputs, and need different balances. With current books it asks
the treasurer before it confirms the second credit; here it has confirmed both. Taking one back [lost money](replay-reverses-separate-deposit.md),
and refusing imports until nodes return that the administrator has declared gone would refuse them for good. So it keeps both, names them in the log,
and freezes payouts until `reconcile`.
