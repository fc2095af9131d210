# `queue list` showed a damaged card as SAFE TO ERASE

**Found by:** a review of the record of damage (a model).

**Symptom:** After `verify` had found a card damaged, its job stayed safe for up to a minute, and for good without a daemon or beyond the last 100 jobs.

**Cause:** The command printed the daemon's last review.

**Fix:** A review stores up to which damage it is valid, and the command withdraws each verdict that precedes the home's latest damage.

**Cost:** After new damage, the intact cards also lack their verdict there until the next review.

**Test:** `test_queue_list_follows_damage_without_daemon.py`.

**Follow-up, from that review and an independent tester (a model):** A job also stayed safe after an `rm`, or after a finding that the home had not imported: until the next review, and for good beyond the last 100 jobs.
A review that failed kept the verdict, as for a removed member of a team, or for a removal whose manifests no node served. A repeated completion hook got the stored verdict.

`queue list` and the hook now read the catalog, import its findings, and compare each verdict with both. A review that cannot check a known removal, or that the ledger refuses, withdraws the verdict.

**Considered:** Withdrawing each verdict whose review precedes any record would hide all of them after each upload. The hook has an Account of its own, because a running job can hold the daemon's catalog.

**Cost:** `queue list` opens the home's state. Without a daemon, or with `--all`, it waits up to 5 s for a silent ledger, for each account. A finding that needs absent nodes withdraws all verdicts of its account.

**Tests:** `test_queue_list_follows_catalog_without_daemon.py`, `test_old_job_follows_removal.py`, `test_job_of_removed_member_follows_removal.py`, `test_job_follows_removal_during_node_outage.py`,
`test_repeated_hook_follows_found_damage.py`, `JobRunTest.VerdictOfARemovedCardIsWithdrawnBeforeItsReview`.

**Follow-up, from an independent tester (a model), jobs:** `queue list` did not store the ledger's refusal after a `team remove` or `key rotate`, so the verdict returned in the next outage.
It now stores the withdrawal of each verdict of that account. In an outage it also waited 3 to 10 s for each removed job; all comparisons now share 15 s, and an unfinished one withdraws its verdict.

**Cost:** If access returns, only the daemon's review restores a verdict, and only for the last 100 jobs.

**Tests:** `test_refused_verdict_stays_withdrawn_offline.py`, `JobRunTest.ComparisonsOfRemovedCardsShareOneTimeout`.
