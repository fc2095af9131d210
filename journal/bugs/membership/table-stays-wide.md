# One node kept a wider table than all its siblings

**Found by:** an independent tester (a model), membership.

**Symptom:** One of 79 nodes kept the table of two sections, although the other section no longer sent it news.

**Cause:** A table widens below 32 nodes in a section and splits from 36. In between, a node that alone had briefly
missed a peer stayed wide.

**Fix:** The margin does not apply once two of its subjects' last four answers show a narrower table.

**Tests:** `SectionTest.NodeThatAloneHasWidenedItsTableNarrowsItAgain`.
