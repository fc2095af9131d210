# A path that ends in white space read its sibling

**Found by:** an independent tester (a model), clients.

**Symptom:** `cat LINK/Icon` with a carriage return at its end printed the bytes of `Icon`. A pasted URL did the same.

**Cause:** The parser removed the white space without looking at the upload.

**Fix:** Commands and the gateway's form use the longest form of the path that exists.

**Cost:** One lookup per trimmed byte; more than 64 are not trimmed.

**Tests:** `tests/faults/client/test_exact_name_precedes_trimmed_sibling.py`.
