# One blocked finding left all of an account's uploads unchecked

**Found by** an independent tester (a model). It was a regression of the records of damage by chunk, and not released.

**Symptom.** With a lost manifest and an outdated finding of intact paths, each review failed with "the known damage still changes after 5 passes".

**Cause.** A pass counted as a change if it had resolved any chunk, also one that its revision did not allow it to clear.

**Fix.** A pass compares the damaged chunks before and after it. That costs two reads of them.

**Test.** `test_blocked_intact_finding_withdraws_no_other_verdict.py`.
