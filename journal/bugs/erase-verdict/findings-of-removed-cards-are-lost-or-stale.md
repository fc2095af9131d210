# Other homes missed the damage of a removed card, or kept it after its repair

**Found by:** an independent tester (a model), checking the findings of removed cards. The last two were regressions of those.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With one lost copy of an earlier root, a lost card was SAFE TO ERASE after `undo` | the search ended at the damaged root, and that result was discarded, as were its errors | it descends through each directory that the project has in another version; after an error the finding stays pending | `test_lost_root_copy_hides_no_damage_of_removed_card.py` |
| After `repair --all`, the card was DAMAGED in another project | the damage was published before the rebuild, and nothing cleared a path of an earlier link | it is published after the rebuild; reported paths of earlier links are probed, and published as intact | `test_repair_of_removed_card_damages_no_other_project.py` |
| The same after 0.4.0 had found and repaired other damage | its "damaged" marked each link, and its "intact" cleared only the present one | the nodes are asked for the chunks that only the earlier links need | `test_release_0_4_repair_clears_damage_of_removed_card.py` |

**Rejected:** Applying the "intact" of 0.4.0 to each link would clear a real loss, since its records are the same in both cases. Full probes would download each removed card during `ls`.

**Cost:** One more probe and one record for each earlier link with reported damage. While it attributes a verdict of 0.4.0, `ls` takes up to 2 s more, and a review 20 s.

**Tests on virtual time:** `RemovedCardTest`.

**Follow-up, from an independent tester (a model), damage:** Of two removed cards with equal paths, only the later was published, because equal paths counted as one finding. Their entries must now be equal too.
Test: `test_removed_cards_with_equal_paths_are_both_damaged.py`.
