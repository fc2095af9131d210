# A client of 0.3.0 gave SAFE TO ERASE for a removed card

**Found by:** a review of the project's records (a model).

**Symptom:** After `rm`, that release accepted the card's earlier link, to which no name leads.

**Cause:** It takes every later link of a project to have all of the earlier ones.

**Fix:** The two releases read an amendment differently. To 0.3.0, a forgotten entry of the replaced link with the removal's revision ends the chain of links there; to 0.4.0 it lists nothing.
Each removal adds this marker, and each command that reads the catalog adds a missing one, as after an `rm` of 0.4.0. The present release ignores markers, so that one whose removal is lost forgets no project.

**Remains:** After an `rm` of 0.4.0, no changed program takes part until a later client runs a command. If the nodes are full by then, they refuse the marker, and `verify --all` of both earlier releases fails until they have space
(`test_late_marker_fails_no_earlier_release`, expected to fail). They require each of the ledger's records on the nodes, so the only other choice is the wrong verdict.
A run with both releases on full nodes showed that: without the marker, 0.3.0's `verify --source` of the removed card succeeded; with it, that failed, and `verify --all` of 0.4.0 exited with 75. So the marker cannot wait for space,
and a node that stored it would break its `min_free_space`.

**Rejected:** A record that 0.3.0 refuses. Both releases accept the same versions, so one `rm` would lock every client of 0.4.0 out of the account. This was first taken for the only way.

**Cost:** A second record for each commit that removes or replaces something. Release 0.3.0 also refuses the earlier links of the cards that stay, but not their names. Each marker makes a listing of 0.4.0 follow the
project's later links once more. If only the marker survives a restore, both earlier releases list the project as forgotten until its next change.

**Regression, found by a tester (a model):** Markers first stayed off the nodes, so `verify --all` of both earlier releases failed once those were full. Its author now tries once to store each
(`test_earlier_release_verifies_on_full_nodes_after_removal`).

**Tests:** `tests/faults/client/test_release_0_3_denies_verdict_of_removed_card.py`, `EditTest.RemovalMarkerAloneForgetsNoProject`.

**Later:** Release 0.5.0 writes no markers, and these tests are [replaced](../../measurements/changed-tests-0.5.0/projects.md).
