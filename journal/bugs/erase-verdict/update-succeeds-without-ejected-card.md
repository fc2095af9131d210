# An update succeeded without its card's clips, or saved the next card

**Found by:** an independent tester (a model), queue.

**Symptom:** A card was ejected or exchanged between the scan of `put --update` and its upload. The command succeeded, and counted
the clips as saved before.

**Cause:** The plan walked whatever was at the path, hours after the scan. Absent files were no additions, and the summary took
the rest for unchanged, by subtraction.

**Fix:** An update is pinned to the files of its scan (`select_scanned_entries`). The comparison and the selection fail with
`source_changed` if one of them is absent or changed. The outcome lists the fingerprints that the run has read or compared.

**Cost:** A file that changes between the scan and the upload now fails the update, as it fails a plain `put`. A file that appears
in that time is left to the next update.

**Considered:** Scanning again after the wait would tolerate such changes, but cannot tell a rewritten file from that of the next
card.

**Tests:** `tests/faults/client/test_update_fails_or_waits_if_card_is_ejected_after_scan.py`;
`UpdateTest.FileThatChangesOrVanishesDuringTheWaitFailsTheUpdate`, `FileThatAppearsDuringTheWaitIsNotCountedAsSaved`.
