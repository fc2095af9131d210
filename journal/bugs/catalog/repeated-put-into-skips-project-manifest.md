# A repeated `put --into` did not heal the project's manifest

**Found by:** an independent tester (a model), client.

**Symptom:** A lost mirror stayed lost. With the root lost too, `put` failed.

**Cause:** An addition that changed nothing wrote nothing, and every addition began by reading the root.

**Fix:** Such an addition stores the chunks on its path again. If the project is unreadable, `put` repeats the source's
addition on the link that the catalog says it replaced, and stores the result if it is the listed link. Neither pays.

**Cost:** If both copies are lost, only the source of that very addition restores them, and it is read once more.

**Tests:** `tests/faults/client/test_repeated_put_into_stores_project_manifest.py`,
`GraftTest.RepeatedAdditionStoresTheChunksOnItsPath`, `GraftTest.ReplayedAdditionRestoresRootAndMirror`.
