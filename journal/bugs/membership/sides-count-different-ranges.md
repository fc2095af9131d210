# Both sides of a partition attested for a section, because their histories differed

**Found by** an independent tester (a model), who was asked to break [the count per section](sectioned-minority-signs-receipts.md). That fix had caused it.

**Symptom.** The 10 old nodes of a section remembered 14, and counted it alone. Its 3 new nodes knew 13, and counted it with its neighbor, which was on their side.

**Cause.** The wrong belief that both sides select the same range. No threshold gives that, since each node remembers other nodes.

**Fix.** A veto instead of an agreement: a node also refuses if the ledger finds it outnumbered in any smaller range around the address, by three nodes or in a range that has had 7. Whichever range the other side counts, only one has its majority.

**Cost.** In a partition of a small network, neither side may attest for such a section.

**Tests.** `SectionsWithDifferentHistories.*`; `test_sides_count_same_range_after_departure.py`.
