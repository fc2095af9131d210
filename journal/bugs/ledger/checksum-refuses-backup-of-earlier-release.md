# A good backup was refused after release 0.4.0 had updated it

**Found by:** an independent tester (a model), in the fix that verifies backups.

**Symptom:** `restore` failed with "it does not match database.checksum".

**Cause:** `backup`, and even a refused `backup --update`, wrote a checksum for a database of format 4. Release 0.4.0 then updated the database and left that file.

**Fix:** Only a backup of the current format gets a checksum. Earlier releases cannot update that.

**Test:** `test_backup_restores_after_update_by_earlier_release`.
