# `rclone copy` copied nothing, and succeeded, for a link as mail delivers it

**Found by** an independent tester (a model), connectors.

**Symptom.** With a final period or an invisible character in the link, `rclone copy` found no file, and
`rclone sync` deleted the destination's files.

**Cause.** Each `href` had the canonical link and path. A client drops entries outside the collection that it
asked for.

**Fix.** Each `href` starts with the request's own path, decoded and encoded again. That also covers `//` and
`/./`.

**Tests.** `tests/faults/connectors/test_webdav_copies_files_for_pasted_link.py`;
`test_rclone_lists_every_spelling_of_a_directory`.
