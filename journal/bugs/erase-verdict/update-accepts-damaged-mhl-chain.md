# `get --update` accepted a damaged chain file

**Found by:** an independent tester (a model), client.

**Symptom:** An empty `ascmhl_chain.xml` gave no failure.

**Cause:** Existing chain files were skipped unread, because each verification extends them.

**Fix:** The existing chain must equal the upload's, or name each of its generations with the same hash.

**Tests:** `tests/faults/client/test_update_detects_damaged_mhl_chain.py`,
`test_update_refuses_chain_that_lacks_a_generation_of_the_upload`.

**Open, from an independent tester (a model), cards:** `get --update` fails for good once the upload's history has grown. Test: `test_update_fetches_extended_chain.py`.

**Failed attempt:** Replacing a chain whose generations the upload's chain all names. With `--include '*.xml'` it fetched the chain without its new generation, which broke a valid history (`test_update_keeps_chain_without_its_generation.py`).
A review added that the comparison ignores hashes other than C4, and that a generation added during the `get` could be dropped. It was reverted, because the bug is only a refusal.
