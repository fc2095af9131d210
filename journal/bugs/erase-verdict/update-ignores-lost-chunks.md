# An update called lost clips saved, and cleared their verdict

**Found by:** an independent tester (a model), plain use.

**Symptom:** After `verify` had found a loss, a repeated `put --update` stored nothing. `put --update --verify` of other clips
turned "damaged" into "safe to erase". In an outage, a team's update took each unanswered audit for an unreadable file.

**Cause:** An update compared only the manifest's keys. Its verdict was recorded for the whole directory. Errors of the audit and
of reading the stored file had one path.

**Fix:** While the upload's latest verification has failed, an update audits every file, which stores lost chunks again. A verdict
that covers a part of the directory is recorded as partial. An error of the audit fails the update.

**Cost:** Such an update reads all of its source.

**Considered:** Auditing in every update would download all small files each time on exFAT. So a loss that no verification has
seen needs `--verify`, which finds it.

**Tests:** `tests/faults/client/test_repeated_update_stores_lost_chunks.py`,
`tests/faults/client/test_update_verdict_keeps_damaged_verdict.py`,
`tests/faults/client/test_team_update_ends_soon_during_outage.py`.
