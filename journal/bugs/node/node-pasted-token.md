# A damaged invitation token was called unknown

**Found by:** an independent tester (a model), reports.

**Symptom:** A token that was cut off when pasted was "unknown on this network".

**Cause:** Its form was never checked.

**Fix:** The node checks the form before it asks the ledger, and accepts capital letters.

**Tests:** `test_pasted_token_is_accepted_or_malformed.py` in `tests/faults`.
