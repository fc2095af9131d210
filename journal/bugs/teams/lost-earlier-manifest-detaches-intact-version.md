# The loss of an earlier manifest detaches the version after it

**Found by:** an independent tester (a model), teams.

**Symptom:** After a new reader's `ls`, the project's name led to the lost link in every home.

**Cause:** The comparison reported the missing chunks of both links alike.

**Fix:** Each link has its own reader, and an attestation applies only to the later one. If the earlier link is a writer's, that one is detached, and its successor is compared with its predecessor. Otherwise homes that have not validated the version fail for the name until an owner accepts the loss of those chunks.

**Rejected:** Accepting the version on the ledger's attestation. While the holders of the current root are offline, a writer could get one for a new record, and replace the whole project.

**Test:** `test_lost_earlier_manifest_detaches_no_intact_version`, `TeamOutageTest.OwnerAcceptsLossOfEarlierManifestWithoutDetachment`, `LaterVersionsKeepProjectOfDetachedOne`.
