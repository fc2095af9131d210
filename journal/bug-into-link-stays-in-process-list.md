# `--into=LINK` stayed in the process list

**Found by:** an independent tester (a model), client.

**Symptom:** `/proc/PID/cmdline` had the link during the whole upload.

**Cause:** Only an argument that was an intact link as a whole was hidden.

**Fix:** Every argument with a long word that starts like a link or a recovery key is hidden, so also a
damaged one.

**Tests:** `tests/faults/client/test_into_link_stays_in_process_list.py`,
`PastedText.RecognizesKeyInOptionAndDamagedLink`.
