# Strangers could take all of the ledger's request slots

**Found by:** a review of the project's records (a model).

**Symptom:** Keys without an account in some hundred subnets made every payment `busy`.

**Cause:** All callers shared one pool, since a key is known only after a read of the books.

**Fix:** Nodes and accounts with funds have 512 further slots. The ledger loads their keys at its first
refusal, and every 30 s while refusals continue.

**Cost:** One scan of the nodes and accounts every 30 s during a flood. Many hosts can still fill the ledger's
connections.

**Tests:** `LedgerTest.StrangersInAnyNumberOfSubnetsLeaveSlotsToAnAccountWithFunds`.

The test fails without the reserved slots.
