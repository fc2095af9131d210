# One zeroed header made `leave` fail for good

**Found by:** an independent tester (a model), operators.

**Symptom:** `leave` reported a corrupt chunk without other copies, although the node had fetched it again.

**Cause:** A scan skipped the zeros and took the first payload block for a header, at an offset that the store had not recorded.

**Fix:** The log has each damaged record's size, and a scan skips all of it. [The same change](leave-miscounts-damaged-records.md) has the cost.

**Tests:** `tests/faults/storage/test_leave_succeeds_after_zeroed_header_is_repaired.py` (`slow`), `DamageReportTest.OmitsThePayloadAfterAZeroedHeader*`.
