# A decayed clip was SAFE TO ERASE below an unusable history

**Found by** an independent tester (a model), in a review of the third fix of lists above a source.

**Cause.** An unusable history was ignored unless its text had the source's name byte for byte, or its chain still parsed. So an escaped, decomposed or upper-case name passed, and so did files that were all empty or truncated.

**Fix.** It is ignored only if it lacks its chain file, and each generation parses and names nothing in the source, by the comparison of usable lists.

**Cost.** A damaged history on a drive denies the verdict of all below it, until it is repaired or excluded. A truncated standalone list that lacks the source's name is still ignored, as it has nothing to compare.

**Test.** `test_unusable_outer_history_denies_verdict.py`.
