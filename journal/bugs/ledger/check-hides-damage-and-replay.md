# `check` called damage temporary, and printed a backup's totals

**Damage.** Each error of the database was `unavailable`, so a damaged page that a query met before SQLite's own check looked like an outage. Passing `corrupt_data` to all callers
would end uploads that can outlast a restore. The drivers now name the damage in the message, and only `check` makes it final. The PostgreSQL half has no test.

**Replay.** `check` is served without a quorum, because an administrator needs it during an outage. It now waits while the log is being replayed, and otherwise prints `log_state`.

**Tests:** `test_check_finds_damaged_page_of_any_table_or_index` zeroes each root page in turn; `LogReplayTest.CheckReportsNoTotalsOfTheBackupDuringAReplay`.
