# `--into=LINK` stayed in the process list

**Found by:** an independent tester (a model), client.

**Symptom:** `/proc/PID/cmdline` had the link during the whole upload.

**Cause:** Only an argument that was an intact link as a whole was hidden.

**Fix:** Every argument with a long word that starts like a link or a recovery key is hidden, so also a
damaged one.

**Limit:** The kernel publishes the arguments in `execve`, before the program's first instruction, so no program can hide
them from the start. `test_link_is_hidden_from_first_instruction` shows that, and is expected to fail. A name in the catalog
discloses nothing.

**Tests:** `tests/faults/client/test_into_link_is_hidden_from_process_list.py`,
`PastedText.RecognizesKeyInOptionAndDamagedLink`.
