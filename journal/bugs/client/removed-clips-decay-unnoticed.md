# Removed clips decayed unnoticed, and took the parity of the listed ones with them

**Found by:** an independent tester (a model), clients.

**Symptom:** After `rm`, a chunk of the removed clip was lost. `verify --all` and `repair --all` succeeded, and the next loss
destroyed a listed clip, or the shared link.

**Cause:** The listing of chunks had only the parity of each stripe, and only the directories of earlier links. That sufficed
while projects only grew.

**Fix:** `verify` and `repair` also probe and rebuild the other data chunks of each stripe. With `--all` they cover the files that
only earlier links have.

**Cost:** `verify` of one small file downloads up to its whole stripe, 200 chunks, and `--all` downloads removed clips. The erase
verdict does not probe those chunks.

**Tests:** `tests/faults/client/test_repair_keeps_parity_after_removal.py`,
`tests/faults/client/test_repair_covers_removed_clips.py`.
