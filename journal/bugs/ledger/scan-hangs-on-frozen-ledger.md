# `at-risk`, `publish`, `check` and `reconcile` hang if the ledger freezes

Found by an independent tester (a model), operators' tools. Their requests have a timeout of 24 hours. While one runs, the command now probes the same process every 2 s, and fails once nothing is answered for `--timeout`.
Test: `test_scan_ends_if_ledger_freezes`.
