# One refusing node of seven used up all variants

**Found by:** an independent tester (a model), payments.

**Symptom:** Uploads ended with `no_agreement` after some hundred chunks.

**Cause:** 5 of 7 groups had no price, so 0.5% of the chunks failed at all 16 addresses.

**Fix:** A chunk has 255 addresses, which fit the existing byte; with six nodes all fail with 10^-20. A
sampled group that answers without a price no longer counts as an outage. At most 16 variants are left for a
timeout, so a common cause still ends the upload within minutes.

**Cost:** Earlier releases refuse a manifest with a variant above 15. They could not have saved that upload.

**Tests:** `tests/faults/payments/test_upload_succeeds_with_one_refusing_node.py`,
`DishonestTest.AnUploadCompletesWhileOneOfSixNodesRefusesQuotes`.
