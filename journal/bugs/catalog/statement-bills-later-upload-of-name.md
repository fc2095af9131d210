# A statement bills a renamed upload to the next one of its name

**Found by:** an independent tester (a model).

**Symptom:** One client's row had another's footage. A writer's `Untitled (2)` was billed to `Untitled`, and two cards of one name and size shared a row.

**Cause:** A label had only the typed name, which led to the latest upload that had had it.

**Fix:** A label has the token of its upload's charge, which the catalog entry names. An earlier label belongs to the first version of that name that was listed after the payment. An edit's row is marked `(edit)`. Earlier payments for two cards of one name and size share a label, and stay one row.

**Test:** `test_statement_bills_renamed_project_for_its_own_uploads`, `EditTest.StatementBillsEachUploadOfOneNameAndSize`.
