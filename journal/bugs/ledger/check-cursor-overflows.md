# `check` failed with many open entries

**Found by** an independent tester (a model), operators' tools, as a regression of the fix for open entries.

**Symptom.** With over 24,000 open entries, as after a clock step, it ended with `internal`.

**Cause.** The cursor had a count and a sum for each.

**Fix.** It has one count and one sum, since [no entry is skipped](check-trusts-open-entries.md) any more.

**Test.** `test_check_succeeds_with_many_open_entries`.
