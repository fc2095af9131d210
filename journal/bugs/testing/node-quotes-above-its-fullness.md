# A node quotes more than its fullness warrants (open)

**Found by** the scenarios `disk-faults` and `forwarder-failures`, at `61c85c7`. Both passed with 0.2.0.

**Symptom.** `P4.surplus_price` failed for 4 of 6,657 and 2 of 6,107 quotes, which were 1,000 where at most 100 was expected. The checks of the paid prices passed.

**Cause.** All six quotes are refusals, which a node with a full disk signs at the ceiling price. The checker ignores that flag. All 3,203 payments were 100.

**Fix.** None yet. The check should accept a refusal only from a node that was full. Two of the chunks were saved 30 s after the disks had recovered;
when their refusals were signed is not established.

**Test.** Both scenarios, in `tests/scenarios/test_open_bugs.py`.
