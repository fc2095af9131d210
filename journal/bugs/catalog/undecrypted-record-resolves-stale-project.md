# A name resolves despite records under an unknown secret

**Found by:** a developer (a model).

**Symptom:** After a recovery from an older kit and a rotation, `get NAME` warns, and succeeds with an earlier link of the project.

**Cause:** A home that knows a key for each generation takes undecrypted records for a thief's.

**Open:** The home cannot tell them from the owner's, and a refusal would let a thief block names for good. An explicit acceptance,
as for [lost records](lost-catalog-record-blocks-names.md), could replace the warning; it was not tried.

**Test:** `test_undecrypted_record_resolves_no_stale_project`, expected to fail.

**Since fixed:** see [unknown catalog entries](../client/unknown-catalog-entries.md).
