# The read-ahead took a link to a file for its own directory

**Found by** an independent tester (a model), connectors.

**Symptom.** A lead from reading. For `LINK/NAME` of a link to one file, the read-ahead fetched a piece again
and parsed it as a block of entries. By reading, that only ended the read-ahead, and no response was wrong.

**Cause.** The path had a parent, which is the file itself.

**Fix.** Such a file gets an empty directory, as it does for `LINK` alone.

**Tests.** None: no response differs.
