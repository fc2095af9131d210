# ASC MHL merged names that differ only in Unicode form

**Found by:** an independent tester (a model), clients.

**Symptom:** With one name in NFC and in NFD, `get --update --mhl` and `put --verify` contradicted the history that `get
--mhl` had written.

**Cause:** Histories and the tree were keyed only by the normalized path.

**Fix:** A listed path names the file with exactly that path, and another form only if there is none.

**Tests:** `tests/faults/client/test_mhl_distinguishes_equivalent_names.py`.
