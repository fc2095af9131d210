# A directory could be lost after a kill and a power loss

**Found by** a review of the project's records (a model).

**Symptom.** By reading: a process that was killed between `mkdir` and the sync of the parent left a name that no later run synced.

**Cause.** `ensure_directory` returned early for an existing directory.

**Fix.** It then syncs the parent too, if it can open it.

**Cost.** One `fsync` for each call.

**Tests.** `test_start_syncs_the_names_of_existing_directories` in `tests/system/test_node_operation.py`.

The test fails without the sync of the parent.
