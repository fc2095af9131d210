# `at-risk` ended early without a warning

**Found by** a review of the project's records (a model).

**Symptom.** On a large network it checks a small part of the chunks within its default duration.

**Cause.** Only the field `is_complete` said so.

**Fix.** It also warns. The limit itself is as documented, and `--max-duration` lifts it.

**Tests.** None.
