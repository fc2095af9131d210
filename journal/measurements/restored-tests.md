# Tests that reviews had found weaker

| Test | Now | Result |
|---|---|---|
| `ModelTest`, which had lost the incomplete restore | `LostLogTest.RestoreKeepsExactlyTheEarnings*` closes epochs after the backup, and requires exact balances and escrow | [found a lost transfer](../bugs/ledger/lost-log-leaves-negative-balance.md#three-corrections) |
| `ChangeExchangeTest` | `CheckpointImportTest.Imports*` reads corrections, transfers, labels, freezes, keys, registrations, revocations and 200 deposits, also from an outdated holder | held |
| `test_restore_keeps_key_assignment`, `test_restore_keeps_later_freeze` | repeat the commands, with and without the log | held without the log. After a complete replay, a repeated `freeze` is a new one, and `unfreeze` with a replaced key is refused: a thief may have replaced it |
| `LeaveVerdict.IsWithdrawnWithinOneSweep*` | also requires five intact copies afterwards; a store of one batch has the former 50 s, for each of its chunks | held. For any store, 50 s would need five reads of all of it in that time |
| The simulator's `Recipients` | sees pulled payloads, and excuses transit only from a client | held. Night members stay excused: the checker ranks them itself |
| Fuzzing of `PullPayload` | `pull_fuzzer` has a running forward, and so accepted seeds | held |
| CSV cases with a clean sample | each first imports its own export without a profile, which must credit nothing and fail | held |
