# Tests that changed with dated facts and fresh checks

The old promise was that a stored SAFE TO ERASE follows each later event in every home. The [new one](../../../docs/design/verdicts.md) is that only a check which has just run says it,
and that this home's scan, removal or failed verification ends it. Unless a row says otherwise, a test keeps its name, its steps and its fault, and only its last question changes.

`run_both_checks` runs `queue check` without the card and then with it, and requires that `queue list` agrees with each. `is_called_safe` first also asks `queue list`, before any check.

## Fault tests

| Old assertion | New assertion | Tests in `tests/faults/` |
|---|---|---|
| After an event in this home and a review, the job is not safe | `queue list` does not call it safe even without a check, and both checks fail | `test_concurrent_verifications_keep_all_damage`, `test_damage_of_equal_object_withdraws_job_verdict`, `test_damage_reaches_other_card_with_the_clip`, `test_forget_keeps_damage_of_shared_card`, `test_forget_of_grown_project_keeps_shared_damage`, `test_job_follows_removal_during_node_outage`, `test_job_verdict_follows_damage_found_in_other_project`, `test_job_verdict_follows_damage_found_with_source`, `test_job_verdict_follows_damage_under_other_path`, `test_job_verdict_follows_found_damage`, `test_job_verdict_follows_present_manifest`, `test_moved_unicode_sibling_hides_no_removal`, `test_old_job_follows_removal`, `test_team_job_follows_damage_found_by_link`, `test_team_job_follows_damage_found_without_team`, `test_undo_keeps_damage_found_after_removal`, `test_undo_keeps_damage_of_removed_card`, `test_undo_of_release_0_4_keeps_damage`, `test_update_of_other_card_keeps_shared_damage` |
| After an event in another home and a review, the job is not safe | Both checks fail. The first three have lost the precondition that `ls` shows the damage of a removed card, because a check needs nobody to know it | `test_damage_of_removed_card_reaches_other_home`, `test_lost_root_copy_hides_no_damage_of_removed_card`, `test_removed_cards_with_equal_paths_are_both_damaged`, `test_job_of_frozen_member_follows_removal`, `test_job_of_removed_member_follows_removal`, `test_refused_verdict_stays_withdrawn_offline` |
| An intact or repaired card is safe after a review | Both checks pass. `test_repair_of_shared_link_clears_damage` and `test_old_verdict_returns_after_unfreeze` were known bugs | `test_blocked_intact_finding_withdraws_no_other_verdict`, `test_card_saved_again_elsewhere_is_safe`, `test_equal_large_object_keeps_job_verdict`, `test_equal_object_keeps_job_verdict`, `test_intact_project_is_undamaged_in_other_home`, `test_old_verdict_returns_after_unfreeze`, `test_pending_finding_damages_no_repaired_card`, `test_release_0_4_repair_clears_damage_of_removed_card`, `test_removal_of_damaged_card_spares_moved_card`, `test_removed_damage_spares_card_with_its_name`, `test_repair_of_removed_card_damages_no_other_project`, `test_repair_of_shared_link_clears_damage`, `test_repaired_project_stays_undamaged`, `test_undo_restores_no_repaired_damage`, `test_verified_card_is_safe_in_damaged_project`, `test_verified_update_clears_its_damage` |
| The page's question about the card in the reader fails or passes | `queue check`, or the page's new check, does | `test_card_check_covers_each_take`, `test_card_check_names_later_excluded_clip`, `test_checks_cover_each_byte_of_a_card`, `test_daemon_main_thread_accesses_no_drive` |
| Only the damaged or removed cards lose their verdicts | Only their checks fail, in both forms. Offline, no check passes and the dated fact stays | `test_damage_stays_with_its_cards`, `test_job_keeps_project_after_first_version_is_listed`, `test_queue_list_follows_catalog_without_daemon`, `test_release_0_4_damage_of_earlier_link_reaches_its_card` |
| The job of a clone is not safe | The same, also for `share_server`, which was a known bug. The check without the card fails too | `test_job_gives_no_verdict_for_clone` |
| A frozen account keeps its verdict (a known bug) | It keeps its dated fact, and both checks pass after the freeze. Its set-up now runs `ls`, which stores the last record on the nodes as the review did | `test_refused_record_return_keeps_verdict` |
| The finding of a reader, and a repair by a shared link, reach the owner's `ls` (known bugs) | The owner's checks fail and then pass, and `ls` shows what they have found | `test_findings_stay_in_one_account` |
| `ls` derives `damaged` for an upload that shares a lost chunk | `ls` shows the last result of each upload | `test_lost_manifest_blocks_no_listed_verdict` |
| The repeated hook gets false, in the control after a review | The same, without that control | `test_repeated_hook_follows_found_damage` |
| `ls` does not show `safe_to_erase` | It does not show `verified` | `test_damaged_verdict_stays_until_repair`, `test_earlier_link_verdict_excludes_later_additions` |

## Other tests

| Old | Replacement |
|---|---|
| `DamageModelTest` | `VerdictModelTest`, with two queues, exchanged, changed and cloned cards, lost data, parity and manifests, and a third computer that fetches by name |
| `DamageTest` and `RemovedCardTest`, about the export, import and attribution of findings | That code is gone. `JobCheckTest` has their events: lost data, parity and directories, an interrupted verification, a repair, and no network |
| `JobRunTest.VerdictFollowsTheEditsOfItsProject`, `VerdictOfARemovedCardIsWithdrawnBeforeItsReview` | `JobCheckTest.FollowsTheEditsOfAnotherHome`, `AnyRemovalOrFailedVerificationOfTheHomeEndsSafeToErase` |
| `JobRunTest.ComparisonsOfRemovedCardsShareOneTimeout` | None, because `queue list` no longer uses the network |
| `JobRunTest.CardCheckGivesNoAnswerForAnUpdate` | `JobCheckTest.UpdateCoversOnlyItsOwnFiles`, since an update now gets an answer |
| `test_archived_homes` compared each job's whole JSON, and its verdict after a review | It compares each stored field, requires `verified_unix_time_s`, and checks each job before and after the repair |
| `test_format_versions_since_0_4` compared the archived reports | It expects `verified`, and `verified_unix_time_s`, where they have `safe_to_erase` |
| Three tests waited for all copies with a `verify` that had to succeed each time | They wait for the same result, and accept the new status 75 meanwhile |
| `test_verify_names_clip_whose_chunk_is_lost` expected `damaged` for the upload in `ls` | It expects that with the path of the damaged clip |
| `test_daemon_crashes` took a job as verified by `safe_to_erase` or `has_other_card` | It reads `verified_unix_time_s`, which covers both |
| `test_page_verdicts` and `test_client_pages` | The same steps with the new labels and one click, and six new tests |
| The checker's `P1.verified_holders` and its check of lookups took only a `verify` with the status 0 | They also take one that fails with `under_replicated`, which had the status 0 before. So they judge the same commands |

## Review

Checked by an independent tester (a model), who read the diff of each fault test above and of the checker. The replacements are as strict, given the new promise, with these remarks:

- `test_archived_homes` had also lost its assertion on the path of the damage in `ls`. It has one again: an earlier release's result now names the whole project.
- `test_job_gives_no_verdict_for_clone` adds its job while no daemon runs, and so missed a card that is read at once. `test_share_gets_a_clone_at_once` covers that.
- The checker's conditions would also accept an under-replicated `verify --source`, which failed before. The test bed never passes `--source`.
