# The costs in `ls` sum to less than the debit

**Found by:** an independent tester (a model), recorded histories.

**Symptom:** 900 units were missing after an endpoint was killed during a payment, and 100 to 200 in two histories without a kill.

**Cause:** An unanswered payment was settled only if its chunk was offered again, which a commit's manifest never is. And a commit that had paid, lost a conflict, and then needed no change was finished without any entry. That explains a shortfall of one root and its mirror; the two histories were not replayed.

**Fix:** The home records which upload offers a chunk, and asks the ledger about its unanswered payments before it lists the cost. A commit without a new link writes its cost as an amendment. The cost that 0.4.0 has dropped is only in the statement.

**Cost:** One short-lived row for each chunk in flight.

**Test:** `test_bucket_cost_includes_unanswered_commit`, `EditTest.NextCommitTakesOverUnansweredPayment`, `CommitThatNeedsNoChangeAfterConflictKeepsItsCost`.
