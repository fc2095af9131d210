# `reconcile` accepted the reference `ene-27`

**Found by** an independent tester (a model), operators.

**Symptom.** A Spanish spreadsheet had rewritten `2027-01`, which could then be paid again.

**Cause.** The check knew English and German months.

**Fix.** Any one word among digits may be a month, so such a reference must be in the file's name.

**Cost.** The file of a reference such as `spring-2027` must be named after it, as the guide has always said.

**Tests.** `PayoutFileTest.DetectsReferenceThatSpreadsheetHasRewritten`,
`tests/faults/operators/test_reconcile_detects_localized_date_reference.py`.
