# Existing tests that changed with the fixes after 0.4.0

Independent testers (models) read each batch's changes of existing tests, without running them. Most changes only removed a `known_bug` marker or added assertions.

| Test | Why it changed | Review |
|---|---|---|
| Five tests of the bank import | Their rows were in the future. They import with a later clock | as strict |
| `test_csv_accepts_date_range_title`, `test_row_that_may_be_a_manual_deposit_is_held_back` | Their independent rows had one amount and date, which now looks like a changed id | as strict |
| `CsvExportTest.OutgoingValueOverridesTheSign` | A guess that makes all payers outgoing is a question | was weaker; two cases restore it |
| `test_prepaid_chunks_leave_no_negative_balance_after_restore` | Its set-up raced with a running `put` | as strict |
| `run_json_command` | It feeds a file, as `put -` refuses a bare pipe | was weaker; a test with a short pipe restores it |
| `test_reader_follows_project_of_team_until_removal` | It required a stale listing | was weaker; restored |
| `DelegationTest.TheCoordinatorSendsTheCopies*` | It [failed on other seeds](../bugs/membership/four-tests-depend-on-their-seed.md) of 0.4.0 too | was weaker; it now bounds the abandoned forwards, and its sum stays exact. The old test failed on 6 of 25 seeds of 0.4.0 |
| `Repair.AJoinerReportsItsBacklog*`, `LeaveVerdict.IsWithdrawnWithinOneSweep*` | The same | as strict; single estimates are bounded again |
| `synchronized-start` without relays | The same. It has 90 nodes instead of 30 to 45 | the old test was wrong, and this is as strict |
| The log's model | New faults, and losses that count as restores | was weaker. It again judges every answer, by the restores of the term that confirmed it. Under severe faults on links of over 100 ms, recovery has 40 s more: seed 9952 needs over 60 s |
| `TwoCopiesTest`, `NetworkTest.ANodeThatDoesNotAnswerIsRevoked` | An empty disk counts as a restore; a census adds its timeout | were partly weaker. A restore now needs empty disks and one restart that are a majority, and a second test revokes during a census, within 20 s |
| `PublishedFileTest.NewRankingRefusesOlderPrograms*` | The refusal moved to `publish`, where `test_publish_keeps_time_of_new_ranking` requires it | was weaker; that test now has the old input too |
| `test_copy_of_lost_object_fails` | It also accepts a closed connection as a failure | not reviewed |
| `test_restore_recovers_payments_nodes_and_payouts` | A payout now publishes a network file | as strict |
| The PostgreSQL tests' `connect_timeout` | [Their set-up timed out](../bugs/testing/test-database-is-not-created.md) on busy cores | looser for every connection, but no test there concerns that timeout |
| `test_stalled_disk_supplies_intact_chunks`, which is new | It repeats a freeze that has hit the index | could lose its trigger between two freezes; it now requires that the corrupt chunks remain |
| `test_truncated_stream_is_not_saved_silently` | It passes `--size` | a warning could excuse a truncated upload; it no longer does |
| Four seeds of the simulator left `test_open_bugs.py` | They pass | only `make sim-campaign` runs them now |

One reviewer (a model) then read every hunk with a removed line in the tests that 0.4.0 had, at `f740bff9`. Apart from the rows above, each is as strict or follows an intended change.
It did not read hunks with only additions, and of the tests that are new since 0.4.0 only a sample.

Another tester (a model) read these later changes:

| Test | Why it changed | Review |
|---|---|---|
| `test_archived_homes[state-5]`, `RestoreRecoversPaymentsAndRevocations`, `MalformedListAboveTheTree*`, `OnlyUniqueIdAndSameDate*` | They required the behavior of a bug | stricter |
| `test_job_gives_no_verdict_for_clone`, seed 4730 of the accounts' model | Their bugs are fixed | stricter; `[share]` is skipped before Linux 6.8 |
| `test_old_backup_keeps_spending_beside_transfer` | Its upload ended after a fixed time, with a chunk paid but unsent | as strict |
| `test_matched_row_pays_no_deposit` | An undated row no longer matches a manual deposit | the same verdict; it no longer covers undated rows |
| `test_unreached_sibling_keeps_its_rank`, which is new | Its set-up failed when a node became relayed | was weaker, as it skipped that upload. It now judges every upload, but counts that node as a signer in it, which a second tester found weaker than the failed set-up |
| `test_stalled_disk_supplies_intact_chunks` | It corrupts the chunks again before each freeze | the same verdict; it requires 40 corrupt chunks instead of an unchanged count |
| `test_one_machine_records_every_action_and_observation` | [Its mock timed out](../bugs/testing/mock-read-outlasts-its-timeout.md) | no assertion changed |
