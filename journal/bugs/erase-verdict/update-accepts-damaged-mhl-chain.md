# `get --update` accepted a damaged chain file

**Found by:** an independent tester (a model), client.

**Symptom:** An empty `ascmhl_chain.xml` gave no failure.

**Cause:** Existing chain files were skipped unread, because each verification extends them.

**Fix:** The existing chain must equal the upload's, or name each of its generations with the same hash.

**Tests:** `tests/faults/client/test_update_detects_damaged_mhl_chain.py`,
`test_update_extends_chain_unless_it_has_diverged`.

**Follow-up, from an independent tester (a model), cards:** `get --update` then failed for good once the upload's history had grown. It now replaces a chain whose generations the upload's chain all names.
The test above had expected that refusal; it now requires the replacement, and the refusal of a chain that has diverged. Test: `test_update_fetches_extended_chain.py`.
