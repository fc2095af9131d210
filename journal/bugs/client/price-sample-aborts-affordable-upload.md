# An unlucky sample ended an upload with `price_too_high`

**Found by:** an independent tester (a model), payments.

**Symptom:** 5% of uploads failed although 68% of the groups were affordable.

**Cause:** The median of 8 groups, drawn again every 10 s, decided a permanent error.

**Fix:** One acceptable price suffices, from the sample or from the upload itself. The sample grows to 128
groups before it gives up. The estimate shares this rule.

**Tests:** `tests/faults/payments/test_price_sample_aborts_no_affordable_upload.py`,
`PaymentTest.AnUploadSucceedsWhileHalfOfTheGroupsAreTooExpensive`.
