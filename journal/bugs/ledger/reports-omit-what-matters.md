# Metrics and the audit log omit what decides

Found by an independent tester (a model), operators' tools. `status --metrics` dropped every text, so a fenced ledger looked healthy. The audit log lacked options such as `--repeated`, and listed a refused `accounts` that `at-risk` had sent for the labels.

The state and the advice are gauges, the entries have those options, and that request is marked as optional.

Tests: `test_metrics_show_fenced_ledger`, `test_audit_log_describes_each_command`.
