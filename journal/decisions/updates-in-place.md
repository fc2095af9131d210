# Adding a growing directory's new files in place

## The problem

A repeated `put --into` of a growing directory made `Day03` to `Day03 (5)`, and paid again for the packs that each new file shifted.

## Options

| Option | Against it |
|---|---|
| Save the whole source again, and replace the directory | Loses files that were deleted from the source, and pays for shifted packs |
| One pass that writes old entries and new files into one manifest | Saves two chunks. But a concurrent addition invalidates the whole manifest after hours of upload |
| **Save the absent files as a tree, then merge it** | Chosen. A conflict repeats only the merge, as with `--into` |

Sizes and times do not decide: a camera without a clock reuses both. `ArchiveReader::compare_piece` would download the pack of every small file, so the comparison derives
the piece's key instead. That proves equal content, but not that the chunk still exists; `--verify` does that.

A verdict on a directory is withdrawn by an addition at or below it. Before, only one on the whole project was.

**Tests:** `src/sdk/update_test.cpp`.
