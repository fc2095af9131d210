# A joiner waited for dials that it had not asked for

**Found by:** the peer counts of joiners in `saturated-cores`. Some still gained under one peer a second when the cores had been mostly idle for a minute.

**Wrong guess:** the dial pacer. By calculation it recovers from its longest interval within 30 s.

**Cause, by reading:** `Admission::wait_for_dials` waited for one candidate after another, for as long as each was in the queue. A candidate whose dial had failed early could be
nominated again by gossip before the wait reached it. Such a nomination of a syncing node has a random delay of up to a second for each sibling, which is 10 minutes.

**Fix:** Nominations are numbered, and the wait ignores later ones.

**Test:** `AdmissionTest.WaitForDialsIgnoresALaterNomination`.
