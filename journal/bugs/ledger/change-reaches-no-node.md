# A payment that no node had witnessed could be rolled back unnoticed

**Found by** a review of the project's records (a model).

**Symptom.** A ledger that reached no node confirmed payments, and a snapshot from before them passed as current.

**Cause.** A change waited 1 s for the witnesses, and was then confirmed without any.

**Fix.** A payment, catalog change or rotation needs the answer of one witness, before and after its commit.

**Cost.** A ledger that reaches none of its witnesses takes no uploads.

**Tests.** `ChangeExchangeTest.LedgerThatReachesNoNodeTakesNoPayment`.

**Open.** The administrator's commands still work without nodes, [so their loss can go unnoticed](../../decisions/ledger-checkpoints.md#what-remains) (`CatchUpTest.LossOfChangeThatReachedNoNodeIsNoticed`).
