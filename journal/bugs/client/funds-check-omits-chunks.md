# The check of funds omitted chunks

**Found by:** an independent tester (a model), payments.

**Symptom:** `--into --max-total 400` paid 400 of 600 and failed. Many files with the name and size of one
pack anchor would do alike.

**Cause:** The check counted neither the project's two chunks nor the actual anchors.

**Fix:** It counts both.

**Tests:** `test_funds_check_counts_project_and_anchors` in `tests/system/test_client_account.py`.
