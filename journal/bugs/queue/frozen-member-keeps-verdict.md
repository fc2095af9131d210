# A frozen member's job stayed SAFE TO ERASE after its card was removed

**Found by** an independent tester (a model), in the fix of [unreviewed verdicts](queue-list-shows-unreviewed-verdict.md).

**Cause.** The ledger refuses a frozen member's reads of a team with `account_frozen`. Only `permission_denied` counted as a refusal, and a verdict outlasts everything else as an outage.

**Fix.** Both withdraw the verdict, until a review can read the catalog again. My first version changed only that list. It mended the daemon's review, but the poll of `queue list` hides a failed exchange, so that is now checked itself.

**Not changed.** `ls --team` of a frozen member still shows what its home knows, as in an outage.

**Test.** `test_job_of_frozen_member_follows_removal.py`.
