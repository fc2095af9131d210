# `put` outlasted `--retry-for` by 33 s on a computer that went offline

**Found by:** an independent tester (a model), clients.

**Symptom:** With the ledger and the nodes unreachable, `put --retry-for 5s` ended after 38 s.

**Cause:** A regression. A failed command waits for unanswered payments unless its error is `ledger_unavailable`, and that error had become
`network_unreachable` if no node answers either.

**Fix:** `Payer` itself skips those waits if a payment has timed out since the ledger's last answer, whatever the command's error is.

**Cost:** None; unanswered payments are still reported as `unconfirmed_amount`.

**Tests:** `tests/faults/client/test_offline_put_ends_after_retry_for.py`.
