# Fetch named its folder after the card, not after the upload

**Found by:** an independent tester (a model), clients.

**Symptom:** Of two renamed cards `Untitled`, the second could not be fetched into the same folder.

**Cause:** It used the name in the manifest's root.

**Fix:** A whole upload that is a directory gets its listed name.

**Test:** `test_fetch_uses_listed_name`.
