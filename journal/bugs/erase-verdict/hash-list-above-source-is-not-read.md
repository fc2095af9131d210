# A truncated clip was SAFE TO ERASE although a list above the source, or in its trash, had its size

**Found by:** a review of the project's records (a model).

**Symptom:** An offload program wrote `Day03/offload.mhl`, and `put Day03/A001 --verify` approved a clip that contradicted it.

**Cause:** Only the lists in the scanned tree were read, without those in the trash.

**Fix:** The verdict and the copy of a card read the lists and histories above the source, for the paths that lead into it. A list in the trash covers the files that are still there.

**Considered:** The search ends at the drive's root, since a list above a mount point can describe an earlier card. A malformed list above counts only if it names the source, or one stray file would deny every verdict below it.

**Cost:** Each verdict lists the source's parents, and parses their lists.

**Tests:** `test_hash_list_outside_scan_denies_verdict.py`; `TreeRecordsTest.*AboveTheTree*`, `DeletedListCoversTheFilesBesideIt`.

**Follow-up, from an independent tester (a model):** The histories that an outer one refers to were not required, and a broken outer history denied every directory below it. Both now follow the rules above:
`test_history_above_source_requires_nested_history.py`, `test_broken_history_above_spares_unlisted_card.py`.
