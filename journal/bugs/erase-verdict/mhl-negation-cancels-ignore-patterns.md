# A negation cancelled all ignore patterns

**Found by:** a review of the project's records (a model).

**Symptom:** With `*.log` and `!keep.log`, a generation listed `copy.log`, whose next change denied a verdict.

**Cause:** A surplus hash was thought harmless.

**Fix:** The last matching pattern decides, as in gitignore.

**Tests:** `tests/faults/client/test_mhl_negation_keeps_ignore_patterns.py`,
`PathPatternsTest.GitignoreAnchorsAndSkipsComponents`.
