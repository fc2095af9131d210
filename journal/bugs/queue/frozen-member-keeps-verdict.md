# A frozen member's job stayed SAFE TO ERASE after its card was removed

**Found by** an independent tester (a model), in the fix of [unreviewed verdicts](queue-list-shows-unreviewed-verdict.md).

**Cause.** The ledger refuses a frozen member's reads of a team with `account_frozen`. Only `permission_denied` counted as a refusal, and a verdict outlasts everything else as an outage.

**Fix.** Both withdraw the verdict, until a review can read the catalog again. My first version changed only that list. It mended the daemon's review, but the poll of `queue list` hides a failed exchange, so that is now checked itself.

**Not changed.** `ls --team` of a frozen member still shows what its home knows, as in an outage.

**Open, from the next tester.** Both withdraw a good verdict, so the fix stays. A refusal is stored for all jobs, but reviews restore only the latest 100. And a frozen account's refused return of a lost record counts as a refused read.
Two leads were not tried: a refusal that only `ls` or `verify` has seen is not stored, nor is the daemon's for older jobs, so an offline `queue list` may still say safe.

**Tests.** `test_job_of_frozen_member_follows_removal.py`. `test_old_verdict_returns_after_unfreeze.py` and `test_refused_record_return_keeps_verdict.py` are expected to fail.
