# WebDAV copied nothing behind a path prefix

**Found by:** a review of a related fix (a model).

**Symptom:** `rclone copy` through a proxy that strips a prefix succeeded without files.

**Cause:** The paths in the listing lacked the prefix, and rclone ignores entries outside the directory that it asked
for. Redirects and the player's script lacked it too.

**Fix:** Redirects and the script have relative references. So has each `href` for rclone, which resolves them. RFC 4918
allows only absolute paths there, so other clients keep those, with the proxy's `X-Forwarded-Prefix`.

**Limit:** Without that header, a request through such a proxy equals a direct one, so no answer that RFC 4918 allows is
right for both.

**Tests:** `tests/faults/connectors/test_webdav_copies_files_behind_path_prefix.py`.
