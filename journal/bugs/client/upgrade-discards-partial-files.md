# After an upgrade, an interrupted `get` of a tree fetched its unfinished files again

**Found by:** a lead from a model, reproduced with release 0.2.0.

**Symptom:** 0.2.0 was killed after 20 of 40 MiB. The current client then received 42 MiB. A single file resumed, and
neither case left a partial file behind.

**Cause:** Up to 0.2.0 a tree's partial files are named after their path, and now after path and content. Only their directory was renamed.

**Fix:** A resumed restore renames each such file when it reaches its entry. Every piece is checked as before. The same case receives 21 MiB.

**Cost:** One more status call for each file of a resumed tree.

**Tests:** `RestoreTest.ResumesPartialFileOfEarlierRelease`.
