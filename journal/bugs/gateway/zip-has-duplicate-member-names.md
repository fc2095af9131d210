# A ZIP archive had two files under one name

**Found by** an independent tester (a model), connectors.

**Symptom.** `a\b.txt` and the same name with U+FF3C became one name, so an extraction lost one of them.

**Cause.** The encoder replaces a backslash, and nothing compared the results.

**Fix.** The pass that computes the size refuses such a tree, directories included, and names the entry.
Escaping U+FF3C, as rclone does, would rename files that collide with nothing. That pass now also checks the
length of the final name: it had left out the root's name, so a 16-bit length could overflow.

**Cost.** Such a directory cannot be downloaded as one archive.

**Tests.** `tests/faults/connectors/test_zip_has_unique_member_names.py`.
