# DeleteObject also removed the key of an empty directory

**Found by:** an independent tester (a model), clients.

**Symptom:** After an object was written and deleted below a card's empty directory, that directory was gone, and `verify --source` failed.

**Cause:** A directory without attributes is a key only while it is empty, and a deletion prunes such parents.

**Fix:** It gets attributes with its first child.

**Test:** `test_deletion_keeps_listed_empty_directory`.
