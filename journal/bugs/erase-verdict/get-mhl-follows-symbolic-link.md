# `get --mhl` wrote through a symbolic link

**Found by:** an independent tester (a model), client.

**Symptom:** An upload with `ascmhl -> ../A001/ascmhl` replaced another card's chain file.

**Cause:** The reader of histories skipped the link, and the writer followed it.

**Fix:** Before anything is written, `ascmhl` must be absent or a directory. Generations and chain files must be regular
files, which also ends a wait on a FIFO of such a name.

**Tests:** `tests/faults/client/test_get_mhl_follows_no_symbolic_link.py`.
