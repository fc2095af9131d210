# A stolen earlier kit opened a team's later secrets

**Found by:** a reviewer (a model), by reading.

**Symptom:** With a kit from before `key rotate`, and a roster from a backup of the ledger or from a member's disk, a thief had each later catalog secret.

**Cause:** A member's box was sealed only to the account's first key, which every kit has.

**Fix:** An owner asks the ledger for the members' current keys, and seals each box again for that key. Opening it needs both, so a ledger that invents a rotation reads nothing, as before.

**Cost:** One request for each change of a roster, and 48 bytes for each member who has rotated. Such a member needs a later client than 0.4.0, and after `unfreeze --key` a command of an owner.
An owner's client of 0.4.0 still writes single boxes.

**Remains, and cannot be fixed:** An only owner keeps a single box. `unfreeze --key` promises the account to an owner whose thief has rotated first, and who so has just an earlier kit and what the ledger hands over.
Nobody else could seal the secret for that owner. The thief in this bug has the same two things, so whatever readmits the one admits the other. A second owner closes the gap.
A ledger that cooperates with a thief can also name an earlier key, since only it knows the current one.

**Ruled out:** Hiding a writer's ETags would not protect a sync tool. It then compares sizes and times, which the writer chooses too.

**Tests:** `TeamRecoveryTest.EarlierKitOpensNoLaterRoster`, `KitFromBeforeAdmissionOpensNoRoster`, `*WhoseThiefHasRotatedFirstRegainsTeam`; `EarlierKitOfOnlyOwnerOpensNoLaterRoster` is expected to fail.
