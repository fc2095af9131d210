# A symbolic link to a shortened or escaped name dangled

**Found by:** an independent tester (a model), client.

**Symptom:** By reading the code: `get` renamed the target, but not the text of the link.

**Cause:** Only the names of entries were converted.

**Fix:** The components of a relative target inside the tree are converted too.

**Tests:** `RestoreTest.SymbolicLinkFollowsRenamedTarget`.
