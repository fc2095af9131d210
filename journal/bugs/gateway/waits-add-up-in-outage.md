# In an outage, each waiting change added its timeout to the later ones

**Found by:** the new test of all waits, which a developer (a model) wrote. All figures are for `--retry-for 10s`.

| Symptom | Cause | Fix |
|---|---|---|
| With paused nodes, one of several `mv`, `rm` and PutObject ended after 159 s | The catalog's lease passed from one failing writer to the next, and the wait for it was 2 minutes whatever the option | That wait is `--retry-for`, and at least the 15 s of a lease |
| With dead nodes, the last of 40 large PutObject ended after 173 s | Each of 16 streams waited through the outage in turn | `OutageTracker` fails a write that has waited for memory, a stream or the spool while another has failed and nothing was saved |
| An UploadPart waited 67 s behind 40 idle uploads | Each kept its stream for a minute from when it got it | The idle time counts from the upload's last part, and is at most `--retry-for` |
| With paused nodes, 12 searches and 12 edits of the pages took 100 s | Their fetches waited for one of 32 permits, and each then for its own lookup's timeout | A fetch that has waited for its whole budget while no node was reachable fails with that error |
| The pages' edits, by reading | They waited for one mutex without a bound | It has a timeout of 20 s |

**Cost:** With a short `--retry-for`, a writer passes a slow commit's lease sooner, and one of the two then pays for a second manifest.

**Test:** `tests/faults/client/test_every_wait_ends.py`.
