# On slow links, the log took over a minute to recover

**Found by** `ledger_log_campaign`, in 1 of 20,000 severe seeds. The model was first given 40 s more on such links.

**Cause.** An election compares each diverged log with each candidate. Each comparison read one prefix per round trip, and from one log after the other.

**Fix.** It reads up to 8 prefixes of both logs at once. The model has its former limit again.

**Cost.** More small requests, only where two logs differ.

**Test.** `LogModelTest.RecoversInTimeOnSlowLinks`.
