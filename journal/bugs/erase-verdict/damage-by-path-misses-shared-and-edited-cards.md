# Damage that was recorded by path missed shared clips, and was lost or kept by edits

**Found by:** independent testers (models), in three rounds of checks of the earlier fixes.

**Symptom:** A job was SAFE TO ERASE although its clip had been found lost in another card, in a project that was then forgotten, or while its card was removed. An intact card was DAMAGED under the name of a
removed one, after an unrelated `undo`, or for another card's parity. A fast clock, or damage in the same second, hid later damage. The day's report could show the unverified job of a damaged card.

**Cause:** The project's one verdict held the damage as paths, which every edit had to translate, and wall clocks ordered the verdicts.

**Fix:** The home stores the addresses of damaged chunks, and derives each verdict from the manifest: [the design](../../../journal/decisions/dated-facts.md). The rules for moves, undos, jobs of one card and superseding times are deleted.
Findings are read from the catalog's whole history, so a client of 0.4.0 cannot overwrite one, and its `undo` needs no support.

**Considered:** Addresses in the record: about 40 fit, and a lost clip has thousands. A stored list of each job's chunks needs no search, but `ls` and earlier jobs would need the search anyway.

**Wrong guess:** The model's first oracle let any home's proof clear a finding about a forgotten upload. No record carries that finding, so nothing shows that the proof is the later one.

**Cost:** Version 6 of `state.sqlite`, and three fields in a verdict. While any damage is known, `ls` and the daemon read manifests once for each finding. `verify LINK` reads the catalog before its probes instead of after them.
Damage that 0.4.0 has cleared only by `put --verify` shows again until one `verify`.

**Tests:** `DamageModelTest`, `DamageTest`, `test_forget_of_grown_project_keeps_shared_damage.py`, `test_undo_keeps_damage_found_after_removal.py`, `test_removed_damage_spares_card_with_its_name.py`,
`test_undo_restores_no_repaired_damage.py`, `test_damage_reaches_other_card_with_the_clip.py`, `test_undo_of_release_0_4_keeps_damage.py`.
