# The list of damaged files lost some of them, and kept others after their repair

**Found by:** an independent tester (a model), checking the fix that introduced that list.

**Symptom and cause:**

| Symptom | Cause | Fix |
|---|---|---|
| A damaged card was SAFE TO ERASE after `rm`, `verify` and `undo` | the check cleared the path of a file that it had not probed | an undo restores the damage that was known before its edit |
| Of two overlapping verifications, one's damage was lost | it was merged with a catalog that was read before the run | a conflict merges both, and tries again |
| `forget` of a damaged project made the card's other job safe | each review started anew | the job keeps the time of that damage |
| A card that was saved and verified again elsewhere stayed DAMAGED | the shared damage had no order | a verified job records which damage it supersedes |
| `rm` of a damaged card after any `mv` made the intact cards DAMAGED | a removed path stood for the whole project | it follows only its own moves |
| `put --update --verify` cleared nothing | its verdict counted as sampled | it clears the files that it has verified |

**Considered:** Comparing the damage's time with the job's would let another computer's slow clock hide it.

**Not done:** An undo by a client of 0.4.0 restores no damage. Two different cards that share a clip share no damage. A lost parity chunk belongs to no file, so it marks all that was verified.

**Tests:** `test_undo_keeps_damage_of_removed_card.py`, `test_concurrent_verifications_keep_all_damage.py`, `test_forget_keeps_damage_of_shared_card.py`, `test_card_saved_again_elsewhere_is_safe.py`,
`test_removal_of_damaged_card_spares_moved_card.py`, `test_verified_update_clears_its_damage.py`.
