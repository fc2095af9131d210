# Files that an operating system writes to a card

## The problem

A `.DS_Store` that Finder wrote during `put` failed it with `source_changed`, even with `--exclude .DS_Store`: a directory's
fingerprint had its times. Written afterwards, it denied the verdict, and a repeated `put --into` added `A001 (2)`.

## Options

| Option | Result |
|---|---|
| Save them, and tolerate changes | A changed small file shifts its pack, so a resumed upload pays again, and a torn copy is saved |
| A default `--exclude` | Patterns know neither type nor size, and every verdict would say "WITHOUT 3 skipped paths", which users would learn to ignore |
| **The walk omits a fixed list** | Chosen. Every walk agrees, so the upload, the comparison and the MHL check do |

Three things had to follow:

- A directory's fingerprint is now its names, without the omitted ones. That also fixes an excluded file that appears.
- `has_same_content` ignores the times of directories, and metadata that only the earlier copy has, as an upload of 0.3.0 does.
- The directory's new time still changes the link. Storing no time would break "put keeps modification times". Reusing the earlier
  times before the upload would be free, but needs a second comparison and misses uploads of 0.3.0. So a plain `put` compares
  afterwards, as `--into` did, and keeps the earlier link. The cost is the unused manifest: two chunks for an ordinary card.

## What is not on the list

A name alone must not discard content. `._NAME` can have a resource fork, so it is omitted only up to the 4 KiB of attributes, and only
beside `NAME`. `.TemporaryItems` can have the recording of a crashed program, so it is omitted only up to 64 KiB. `.DocumentRevisions-V100`
has earlier versions of files. An empty `.Trashes` that appears after the upload still denies the verdict, until `put` is repeated.

**Tests:** `src/archive/system_files_test.cpp`, `tests/system/test_client_sources.py`.

## Corrections after an independent review (by a model)

- **Three directories were omitted by name alone.** A clip of 30 MiB in `System Volume Information`, which macOS and Linux show as an ordinary
  directory, was SAFE TO ERASE. All four now have the limit of 64 KiB. A plain limit would have made a growing Spotlight index fail uploads again, so
  its stores and the event logs do not count. A list of every name that a system writes there would be outdated by the next version of Windows.
- **Unreadable content counted as 0 bytes.** Such a directory is now a `system_directory`, which the verdict counts as skipped.
- **An upload that 0.3.0 began paid again for every pack after an omitted file:** 29 of 92 chunks for 61 frames of 1.5 MB with `._` files. `put` now keeps the metadata if the unfinished
  upload's size shows that it had it. Absent options would not do as the sign: the first resumption records them, and another card may be on that path.
  A *finished* upload of 0.3.0 that is `put` again still pays for those packs; `verify --source` is free.

## A finished upload of 0.3.0

| Option | Against it |
|---|---|
| Keep the metadata, as for an unfinished upload | Finder rewrites `.DS_Store` whenever the card is opened, and another size shifts the packs as well |
| Compare, and return the earlier link | A repeated `put` must also store lost chunks again, and collect receipts |
| **Write the earlier tree's metadata files into the walk** | Chosen |

Their bytes come from the card if size and time are unchanged, and otherwise from the upload. All other files are read from the source, so changed footage is still saved.
The chunks and the link are then those of 0.3.0, whatever has happened to the metadata since. A directory that has grown keeps the old metadata too, and pays 4 chunks for one more small file.

With the programs of 0.3.0, the 61 frames above cost 92 chunks. After a change of `.DS_Store`, the new `put --verify` paid for none and gave the same link.

At most four trees are examined, chosen by name and size from the catalog and the directory of `--into`. A card that 0.3.0 saved in *another* project directory is not found,
nor one from which a file was deleted. Those pay for the shifted packs once.

**Tests:** `src/sdk/earlier_layout_test.cpp`.

## A changed card, and another project

An earlier tree had to match in every file. Now half of its files suffice, or half of the source's. A file matches by size and time; if only its time differs, as after
a change of the time zone, one comparison of a first piece decides whether times count. A removed or excluded entry takes its `._` file with it, and a changed tree keeps only
the metadata that the card still has, because a thumbnail may show what the user has removed. That costs what 0.3.0 would have paid.

| To find a card in another project | Against it |
|---|---|
| Search all projects at each `put` | One small chunk for each shooting day of the account, for ever |
| Cache that search in the home | A new home pays for it once, and each `put` still reads what has changed |
| Ask the ledger whether the first pack with metadata is paid | `.DS_Store` is in that pack, and changes |
| **Search only the states of projects that 0.3.0 wrote** | Chosen. An entry of this release has `marked_revision`, so a new account reads nothing |

The search descends only into the directories that `--into` made, which have no time, and lists at most 512. A card that was both renamed and changed is sought among the four trees that are nearest to its size, and then [by eight of its files](../bugs/client/renamed-and-changed-card-pays-again.md).
