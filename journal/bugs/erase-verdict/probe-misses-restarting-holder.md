# `verify` called a chunk missing without asking its holder

**Found by:** an independent tester (a model), history.

**Symptom:** In a restart storm, `verify` once said "no node proved possession" of intact chunks.

**Cause:** If the fetch had failed, the probe asked only the members and standbys, which may be new and empty. Otherwise it asked
the section once, and ignored the nodes that did not answer.

**Fix:** A probe without a proof always asks the section and its sources. It fetches again if one claims the chunk, and repeats
the round within its retry budget while one is silent, or if the chunk was just fetched.

**Cost:** A lost chunk is reported 20 s later while a node of its section is silent.

**Tests:** `ReadTest.AProbeWaitsForASilentHolderOutsideTheGroup`.
