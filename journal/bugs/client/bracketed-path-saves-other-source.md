# `put '[Day01]'` saved `Day01`

**Found by:** an independent tester (a model), client.

**Symptom:** The verdict was for another directory. `[]` and `++` were dropped.

**Cause:** CLI11 reads brackets as a list and `++` as a separator, and has no switch for either.

**Fix:** All three programs append a NUL to such words, which hides them from the parser, and remove it from every
value.

**Tests:** `tests/faults/client/test_bracketed_source_path_is_literal.py`,
`test_paths_that_resemble_the_parsers_syntax_are_saved`.
