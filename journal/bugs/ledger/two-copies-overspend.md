# Two running copies of the ledger spent one balance

**Found by** a review of the project's records (a model).

**Symptom.** Each confirmed a batch for the whole balance.

**Cause.** Each noticed the other and caught up, but a payment reaches the nodes only with its chunks.

**Fix.** A running process that sees another copy's payment in a checkpoint takes none itself, until the other has been quiet for 10 minutes or `reconcile` runs. If both write at once, the lower checkpoint yields.

**Cost.** Clients of the yielding copy cannot upload.

**Tests.** `SmallNetworkCatchUpTest.TwoRunningCopiesDoNotOverspendBalance`.

**Failed attempt.** Yielding to any foreign checkpoint let an idle copy, which had only replaced a witness, stop the real ledger.

**Open.** Copies that reach different nodes [cannot notice each other](../../decisions/ledger-checkpoints.md#what-remains) (`TwoPartitionedCopiesDoNotOverspendBalance`). Chunks that are
prepaid at one copy, and sent only after the other has taken over, still make the balance negative, as after a restore.
