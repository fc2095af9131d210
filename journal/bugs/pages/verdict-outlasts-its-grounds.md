# The pages showed SAFE TO ERASE for a removed, changed or excluded card

**Found by:** an independent tester (a model), in a browser.

**Symptom:** The badge stayed after the card's removal from its project and after a failed check of the reader, and was green with
all clips excluded. A team's report had the owner's private cards, and counted a card twice.

**Cause:** The pages printed the record that the run had left, for all jobs of the day.

**Fix:** The daemon reviews each verdict against the catalog and stores the result, as it does that of a check of the reader.
Exclusions get another badge and are listed. The report selects the account, merges jobs by the card's identity, and says what it
covers.

**Cost:** a daemon with verdicts synchronizes its catalogs once a minute.

**Tests:** `tests/system/test_page_verdicts.py`, `JobRunTest.VerdictFollowsTheEditsOfItsProject`.
