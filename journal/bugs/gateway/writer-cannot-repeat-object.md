# A writer got AccessDenied for the object that it had just saved

**Found by:** an independent tester (a model), clients.

**Symptom:** After a lost answer, `aws s3 cp` failed although its object was saved.

**Cause:** The repetition counted as a replacement, which needs an owner.

**Fix:** A writer's `PutObject` succeeds without a change if the key has the same bytes and attributes. It compares the stored bytes, since another writer can forge an ETag.
Another tester (a model) repeated a large object while the first request was still running, so a refused commit makes that comparison too.

**Not changed:** A tool that sends a file of `put` again would add metadata, and a repeated `CopyObject` a new time. Both are replacements, and are refused.

**Tests:** `tests/faults/connectors/test_writer_repeats_object_after_lost_answer.py`, `test_writer_repeats_running_large_object`.
