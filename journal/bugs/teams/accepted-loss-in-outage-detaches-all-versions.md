# `--accept-lost-records` in an outage resets all projects

**Found by:** an independent tester (a model), teams.

**Symptom:** The command failed, but had detached every version that its home had not validated. Their verdicts then listed them as `Film (2)` and so on.

**Cause:** It asked no node about an undecided record.

**Fix:** A majority of each missing chunk's group must attest before and after a fetch that finds no copy. Only the first undecided record of a project is decided at a time. Records that were built on a detached version now apply to the version before it, so an affected catalog lists those versions as `NAME (detached)`.

**Cost:** The command reads the manifest of each writer's version again. Clients of 0.4.0 give other names in a catalog with a detached version.

**Rejected:** Requiring the denial of every holder, as for a missing record. A writer's node could then block the project for ever by not answering.

**Test:** `test_accepted_loss_detaches_nothing_without_nodes`, `TeamOutageTest.OutageNeitherRejectsNorDetaches`.
