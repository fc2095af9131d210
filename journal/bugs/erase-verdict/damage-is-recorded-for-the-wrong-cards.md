# The jobs of intact cards were DAMAGED, and those of damaged ones SAFE TO ERASE

**Found by:** independent testers (models), checking the fix that withdraws a damaged card's verdict.

**Symptom:** Once `verify` had found a project damaged, all of its jobs lost their verdicts, also later ones. A damaged card kept its verdict if it had been moved, had a name in NFD, or was
verified in another project. A repaired project became damaged again with its next card.

**Cause:** The record had the path that was verified, as it was typed, and not what was damaged. The home inherited an earlier link's bad verdict without regard to the good ones that followed it.

**Fix:** The record lists the damaged files with the link that they belong to, and its readers follow the moves since. A full check clears the paths that it covers. The jobs of one card share their damage.
A good verdict on any earlier link ends the inheritance, in one function for `ls` and the jobs.

**Cost:** Two more fields in a verdict, which earlier programs ignore. To stay within a record's size, many files are listed as their directories, so the intact cards there still count as damaged.

**Tests:** `test_verified_card_is_safe_in_damaged_project.py`, `test_damage_stays_with_its_cards.py`, `test_job_verdict_follows_damage_under_other_path.py`,
`test_job_verdict_follows_damage_found_in_other_project.py`, `test_repaired_project_stays_undamaged.py`.

**A further tester (a model) found seven more cases.** In one, the verified update of another card with the same name made a DAMAGED job safe again, because an update's verdict names the whole directory.
Now only a verified job of that card supersedes damage in another of its uploads. The cost: a later `verify --source` alone does not. Test: `test_update_of_other_card_keeps_shared_damage`.

The other six are open, and in the README's known issues. Three rounds of fixes have each left cases, since damage is recorded by project and path, which edits change. Untried: record the damaged chunks' addresses, and derive each job's state from its own chunks.
