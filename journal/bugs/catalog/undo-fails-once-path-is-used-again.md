# `undo` fails for ever once a path is used again

**Found by:** two independent testers (models).

**Symptom:** After a `mv` and an upload to the old path, or behind a file that had replaced a directory, each `undo` ended with `already_exists`. A symbolic link, a directory's marker and an object's metadata were not restored.

**Cause:** A move was reverted by a move, which replaces nothing. A restoration numbered only its last name, and compared only bytes.

**Fix:** The moved entry is merged as a removed one is. Parent directories get numbers too, and a long name is shortened for its number. If the merge has numbered an entry, its record counts as a removal for earlier links, because no pair of paths describes it.

**Test:** `test_undo_of_move_keeps_later_addition`, `test_undo_restores_entry_whose_path_was_reused`, `EditTest.UndoOfMoveMergesWithLaterDirectory`, `UndoShortensNameThatHasNoRoomForNumber`.
