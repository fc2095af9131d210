# `get --update` accepted a damaged chain file

**Found by:** an independent tester (a model), client.

**Symptom:** An empty `ascmhl_chain.xml` gave no failure.

**Cause:** Existing chain files were skipped unread, because each verification extends them.

**Fix:** The existing chain must equal the upload's, or name each of its generations with the same hash.

**Tests:** `tests/faults/client/test_update_detects_damaged_mhl_chain.py`,
`test_update_refuses_chain_that_lacks_a_generation_of_the_upload`.
