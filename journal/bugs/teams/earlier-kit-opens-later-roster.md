# A stolen earlier kit opens a team's later secrets (open)

**Found by:** a reviewer (a model), by reading.

**Symptom:** With a kit from before `key rotate`, and a roster that the ledger or a member hands over, a thief has each later catalog secret.

**Cause:** A member's box is sealed to the account's first key, which every kit has.

**Undone attempt:** For half an hour, an owner sealed each box again for the member's current key, except that of an only owner. That passed the test. An independent tester (a model) then showed that `unfreeze --key`
locked an owner out of all names for good if the second owner was gone, and any other member until an owner acted. The larger boxes also made a full team without money refuse a removal.

**Why no fix is possible:** `unfreeze --key` promises the account, with its teams, to a member who has only an earlier kit, also if nobody else acts. That member has the kit and what the ledger hands over.
The thief has the same two things, so whatever readmits the one admits the other. A box that only the ledger releases changes nothing if the ledger cooperates, and a member can hand over the secret itself.

**Ruled out:** Hiding a writer's ETags would not protect a sync tool. It then compares sizes and times, which the writer chooses too.

**Tests:** `TeamRecoveryTest.EarlierKitOpensNoLaterRoster` is expected to fail. `MemberWhoseThiefHasRotatedFirstRegainsTeam`, `tests/faults/client/test_assigned_key_opens_team_of_two_owners.py`
and `test_unfunded_team_removes_member_after_rotations` hold what the attempt broke.

**Reviewed for 0.5.0, by reading:** Sealing to the current key cannot be the default yet. A client of f9b22bd3 opens only a box for the first key, so it would lose its teams during a rolling upgrade, and an owner's earlier client would seal to that key again.
It would also stop neither party of the symptom, if that party is active: an owner learns the current key from the ledger, which can name the thief's. What works today is to remove the member, and to add a new account.
