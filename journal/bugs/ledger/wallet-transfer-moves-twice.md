# A lost `wallet transfer` moved twice

**Found by** an independent tester (a model), operators' tools.

**Symptom.** After a restore without the log, the administrator and the sender both repeated it with its reference, and the recipient got it twice.

**Cause.** Each had its own table of references.

**Fix.** Both look in both tables for a transfer with that reference, those accounts and that amount. Another use of the reference still conflicts only within its own table.

**Tests.** `test_lost_wallet_transfer_moves_once`, `LedgerTest.SenderAndAdministratorMakeEqualTransferOnce`.

A second tester found that the administrator could not repeat the transfers of two senders with one reference. With `--repeated`, a reference now conflicts only for the same sender: `test_administrator_repeats_transfers_of_two_senders`.
