# A removed card was SAFE TO ERASE after the move of a directory with an equivalent name

**Found by:** an independent tester (a model), cards.

**Cause:** The history compared normalized paths, so the move of a name in one Unicode form counted for its sibling in the other. The card was then sought at the wrong path, and its removal was missed.

**Fix:** A typed path is resolved to the stored names of its link, and moves are compared byte for byte. Removals still count in either form, which can only deny a verdict.

**Cost:** One read of that link's directories, if the path and a move both have names that are not ASCII.

**Tests:** `test_moved_unicode_sibling_hides_no_removal.py`, `EditTest.MoveConcernsOnlyOneOfTwoEquivalentNames`.
