# A node stays direct and active if under a third of its siblings cannot dial it (open)

**Found by:** a review of a related fix (a model).

**Symptom:** Those siblings lack it in their tables, and rank another node in its groups. That costs extra copies, and loses none.

**Cause:** A survey fails only at a third, because the fault can as well be the siblings'.

**Fix:** None. With a lower threshold, a few siblings that lie or have an outbound filter could make every node of a section relayed, which leaves no relay.

**Tests:** `OneWayTest.MemberThatFewSiblingsCannotDialIsInAllTables` shows it.
