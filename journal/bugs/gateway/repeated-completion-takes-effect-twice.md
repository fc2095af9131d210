# A repeated CompleteMultipartUpload overwrote a later object, or confirmed other parts

**Found by:** an independent tester (a model), connectors.

**Symptom:** After a kill between the commit and its answer, the repetition restored an object that had been replaced or deleted. A
repetition with another list of parts got 200.

**Cause:** A repetition was recognized only while the key still had the upload's object, and only by the upload's id.

**Fix:** Each attempt of the commit first writes the link that it replaces to the spool (`SpooledUpload.base_links`). A repetition looks for
its object in the successors of those links, before and again inside its own commit. It succeeds only if the ETag of its list is the
object's.

An abort after such a completion gets `NoSuchUpload`.

**Cost:** One more synchronous write for each completion. The field is new, and release 0.4.0 ignores it, so the spool's version stays 1.

**Tests:** `tests/faults/connectors/test_repeated_completion_keeps_later_object.py`,
`tests/faults/connectors/test_repeated_completion_checks_its_part_list.py`, `tests/faults/connectors/test_s3_changes_take_effect_once.py`.

**Also fixed:** Of two writes of one key in one commit, both were confirmed, but the first was never stored. A commit now ends before a
key's second write, which the search above also needs.
