# The mount and the gateway took a long project name for a damaged link

**Found by:** an independent tester (a model), connectors.

**Symptom:** A name of over 40 characters with `lark` gave `invalid_link`.

**Cause:** `Workspace::is_name` decided by the text, without the catalog.

**Fix:** Whatever is no link is looked up, and the resemblance only chooses the error.

**Tests:** `tests/faults/connectors/test_long_project_name_opens_in_mount_and_gateway.py`.
