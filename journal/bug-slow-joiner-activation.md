# Some joiners need over 120 s to become active (open)

**Found by:** an independent tester (a model), on the test bed.

**Symptom:** Joiners of a section of 600 on a busy machine needed 150 to 190 s, and one on a slow link 140 s, although
its member copies take 89.

**Cause:** A joiner fetches nothing until it has dialled every sibling, and a position also waits for its standby
copies. Other nodes keep its ranks meanwhile, so no chunk lacks a member.

**Fix:** None was tried. Fetching by an incomplete view misplaces copies.

**Tests:** `SlowJoiner.IsActiveWithinTwoMinutesIfItsMemberCopiesTakeLess` shows the second case.
