# A node read the start of a long list without end

**Found by** an independent tester (a model), storage.

**Symptom.** A node that declined over 4,096 standby copies of one slot never reached the chunks behind them of which it was a member.

**Cause.** A listing stops at 4,096 missing chunks, and the next began at the start again. The same held for refills that have enough
copies.

**Fix.** Each list keeps the position at which its reading continues. If it changes meanwhile, it is read to its end first, and then once
more. Reading on within one round would let an endless false list hold that round.

**Tests.** `RemoteLists.ALongListIsContinuedAndItsStartIsReadAgainOnlyAfterAChange`;
`tests/faults/storage/test_declined_list_is_read_to_its_end.py`.
