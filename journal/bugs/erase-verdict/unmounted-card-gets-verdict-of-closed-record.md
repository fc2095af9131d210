# An unmounted card got SAFE TO ERASE from an earlier card's record

**Found by:** an independent tester (a model), plain use.

**Symptom:** An interrupted `put --copy-to` was completed by a plain `put`, or forgotten. Days later a card failed to mount at
that path, and the same options gave SAFE TO ERASE.

**Cause:** A record ended only with a successful run of its own command, and `ls` did not show the open ones.

**Fix:** A copied card has an entry among the unfinished uploads from its copy to its verdict (`pending_card.hpp`). A record
stands in for an absent card only while that entry exists. `forget` and any successful `put` of the card to that destination
remove it. A record of 0.4.0 that `ls` does not list is no longer used.

**Cost:** A card whose verdict has failed stays in `ls` as unfinished, beside its saved upload. A card that 0.4.0 had
uploaded but not yet verified needs the card for its verdict: its record equals a stale one, so `put` only names its copy.

**Considered:** The entry with the upload's progress cannot serve: it ends before the verdict, and a second destination merges it
away.

**Tests:** `tests/faults/client/test_closed_copy_gives_no_verdict_for_unmounted_card.py`;
`CopiedCardTest.ForgottenCardIsNotResumed`, `CardThatAPlainPutHasSavedIsNotResumed`, `CardStaysUnfinishedUntilItsVerdict`.
