# Each source waited anew for its lost chunks

**Found by:** an independent tester (a model), client.

**Symptom:** `put --update --verify --retry-for 10s` of four cards with lost chunks still ran after 3 minutes. With one of five nodes off, `put --verify` took a minute for each card.

**Cause:** Three waits began anew for each source: the fetch of a lost chunk, because the manifest's fetches in between counted as progress; the probe's own fetch; and the 60 s for missing copies.

**Fix:** Once most holders have answered for a whole `--retry-for` that they lack one chunk, each other chunk with that answer gets one attempt. Holders that are mostly silent are still awaited, so a later outage fails no file.
The time that a verdict has waited for copies without success is deducted from the later ones. The first case now takes 16 s with its set-up.

**Cost:** After one such loss, a chunk whose holders have all left the tables is not awaited by the same command.

**Rejected:** Ending the wait for any `unavailable`. That code also stands for timeouts on a bad link.

**Follow-up, from an independent tester (a model):** The first fix needed the answers of all holders, so with one paused node the update took 95 to 118 s. Its first verdict also waited 60 s for a chunk
without any holder, which now gets only `--retry-for`.

**Tests:** `test_lost_cards_end_in_time_beside_silent_node.py`, `test_update_of_lost_cards_ends_in_time.py`, `test_verdicts_share_wait_for_copies.py`, `RetryPolicyTest.OnlyTheFirstChunk*`.
