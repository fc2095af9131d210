# A chain of undos mixed two cards

**Found by:** an independent tester (a model), projects.

**Symptom:** After `mv C A`, `rm A`, a `put` of another card `A`, and two undos, the later card was named `C`, and the earlier one `A (2)`. Other chains restored a clip into a later card, or listed it twice.
Nine of the first twelve seeds of a model failed. No file was lost.

**Cause:** An undo used the paths in its edit's record, although a later undo had given a number to an entry on them. The one correction knew only a restoration's destination, and only the last numbered entry of an undo.

**Fix:** `trace_path` follows each path through all later edits and their undos. Where an undo has numbered something, it compares the trees before and after that undo. A restoration's record now names the path that it has really used.

**Second fix:** Seed 91 showed that a removed directory of `--into` was still merged into a later card of its name. Now no undo adds a directory's entries to another card.

**Rejected:** A list of all numbered entries in the record, which has no room for a day of many cards. Recognizing a card by its content, since one whose clips were all removed has none.

**Tests:** `UndoChainTest.*`, `UndoModelTest`.
