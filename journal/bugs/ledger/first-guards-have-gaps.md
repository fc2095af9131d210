# The first poll and the first repetitions had gaps

Found by an independent tester (a model), ledger, in the fixes themselves.

| Symptom | Fix | Test |
|---|---|---|
| After a discarded payout, the nodes knew its number already, so they guarded no payout that reused it | Each payout publishes a file | `test_nodes_remember_payout_after_discard` |
| With five replicas among seven nodes, one absent node refused deposits | All of the sample but one suffice for those | `test_one_absent_node_blocks_no_deposit` |
| A deposit's waiver also covered `reconcile` | That has its own | `ForcedSetTest.WaiverOfDepositFinishesNoRestore` |
| A retry with a removed key reported a credited deposit as refused | It gets the stored response. A note in the client alone failed, since the transport retries too | `test_refused_retry_reports_unknown_outcome` |
| `invite` promised a repetition without effect, but draws new tokens | Its own advice | `test_repeated_invite_creates_invitations_once` |
| A ledger of 0.4.0 refuses a treasurer's new requests with `permission_denied` | That counts as an unknown method | `test_treasurer_pays_out_on_earlier_ledger` |
| A damaged last control entry stopped the election, which precedes every repair | It comes from a seed or a bootstrap node first | `test_damaged_control_entry_stops_no_ledger` |
