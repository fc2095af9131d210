# Patterns differed from those of rsync

**Found by:** an independent tester (a model), client.

**Symptom:** `--exclude 'CLIPS/**/*.mov'` omitted `CLIPS/master.mov`, and `--include '/CLIPS/**.mov'` missed deeper
clips.

**Cause:** Patterns were matched by component, with the `**` of gitignore.

**Fix:** They are matched by character, with classes, escapes and `dir/***`. ASC MHL keeps the gitignore syntax. An
empty pattern matches nothing instead of being dropped. One difference stays, and is documented: a pattern also matches
its own text.

A comparison with rsync on 500 random patterns found one more difference in the first fix, a leading `***/`.

**Tests:** `tests/faults/client/test_patterns_match_rsync.py`,
`PathPatternsTest.WildcardsAndEscapesAreThoseOfRsync`.
