# A resumed `at-risk` hides a later loss

Found by an independent tester (a model), operators' tools. The first observation of a chunk was kept and later ones skipped. Now the last one counts, and a failed run saves its progress. Progress files of 0.4.0 are refused.
Ruled out: that file holds no database password, only a hash of the URL.

Test: `test_resumed_at_risk_reports_later_loss`.
