# A joiner on a slow link needed over 120 s to become active

**Found by:** an independent tester (a model), on the test bed.

**Symptom:** It needed 140 s, although its member copies take 89. Joiners of a section of 600 on a busy machine needed 150 to 190 s.

**Cause:** A position also waited for its standby copies. And a joiner fetches nothing until it has dialled every sibling.

**Fix:** A new band waits at most a minute for a standby copy, which it then fetches while it is active. It still waits for every member
copy, and a returning node for its whole share. [False overload](../membership/distant-joiner-throttles-itself.md) no longer slows the dials.

**Failed attempt:** Without any wait, a node with an empty disk was active seconds before its standby copies arrived, which gains nothing.

**Open:** A join takes longer if the link cannot carry the member copies in 120 s, or [the cores not the handshakes](../membership/fast-start.md).
Fetching by an incomplete view would misplace copies.

**Cost:** If a member fails meanwhile, the joiner takes its rank without the copy, as any substitute does.

**Tests:** `SlowJoiner.IsActiveWithinTwoMinutesIfItsMemberCopiesTakeLess`.

**Mutation check:** The test fails without `kStandbyCopyTimeout`.
