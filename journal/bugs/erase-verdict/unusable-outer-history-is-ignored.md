# A decayed clip was SAFE TO ERASE below an unusable history

**Found by** an independent tester (a model), in a review of the third fix of lists above a source.

**Cause.** An unusable history was ignored unless its text had the source's name byte for byte, or its chain still parsed. So an escaped, decomposed or upper-case name passed, and so did files that were all empty or truncated.

**Fix.** It is ignored only if it lacks its chain file, and each generation parses and names nothing in the source, by the comparison of usable lists.

**Cost.** A damaged history on a drive denies the verdict of all below it, until it is repaired or excluded. A truncated standalone list that lacks the source's name is still ignored, as it has nothing to compare.

**Test.** `test_unusable_outer_history_denies_verdict.py`.

**Follow-up, from an independent tester (a model).** A history without its chain could also lack a generation, and a truncated list could spell the name in another way.
The lost part of a list may have named anything, so each malformed list above the source now gives `not_checked`; that replaces the exception above, at the cost of `--exclude` for a stray file.
A history without its chain counts if its numbers have a gap, or if it refers to an absent history above the source. The loss of both the chain and the last generation leaves no trace.
Tests: `test_damaged_outer_list_denies_verdict.py`, `TreeRecordsTest.MalformedListAbove*`, `HistoryWithoutChainAbove*`.

**Follow-up, from an independent tester (a model), damage.** A parent whose listing failed with EIO counted as having no lists. It now gives `not_checked`, unless permission is denied. Test: `test_unlistable_parent_denies_verdict.py`.
