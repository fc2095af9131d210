# A second home doubled the cost of a project

**Found by:** an independent tester (a model), payments.

**Symptom:** Two homes added one card at once. The debit was 2,500, and the cost in `ls` 4,800.

**Cause:** A home took each paid chunk that it had to send for its own payment with a lost answer, even if it
had never asked to pay.

**Fix:** The home records each payment request before sending it, and removes the record with the answer. Only
a chunk with such a record is counted without an answer. A bound on the cost, as for plain uploads, would not
have covered a recovered home that stores lost chunks again.

**Cost:** One commit of `state.sqlite` before each payment batch (not measured), and the table
`unanswered_payments` in version 3. [A later fix](../client/unanswered-payment-counts-twice.md) asks the ledger about these requests.

**Tests:** `tests/faults/payments/test_second_home_counts_project_cost_once.py`,
`StateDatabaseTest.TransferOfChunkThatAnotherHomePaidAddsNoCharge`.
