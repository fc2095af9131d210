# Ids for projects and operations

## The problem

33 of the latest 312 bugs had one cause: a project was only a chain of links. A reference to it was a link, a link with a revision, or a name, and each failed in its own way, as in
[a relisted link](../bugs/catalog/relisted-link-takes-its-project.md), which took three fixes. A repeated command was recognized in three ways: by the link that it would produce, by its charge token, or by finding its content.
`Catalog` had four calls that loaded records and four that waited, and handed out a reference to an index that any other job could change during a suspension.

Stored records have no id, and clients of f9b22bd3 keep writing records beside new ones. So every home, of either release, must go on listing the same uploads.

## Project ids

Only the last option was built; the others were rejected on paper.

| Option | Against it |
|---|---|
| A random id in each record | Stored records need a derived id anyway. An earlier client copies the field also into an entry that starts another project, and drops it from a writer's entry. A writer could name the id of another project |
| A replay in the order of revisions, with one state for each project, in place of the graph of links | It differs from the graph after a returned removal or `forget`, so the releases would disagree on which of a writer's records count |
| The hash of the first link | `put` can list that link again as another project |
| **Each version has an id, and a project has that of its first** | A project can have several ids, so two are compared through the index. The graph of links stays inside `CatalogIndex` |

The aliases were not the aim, but they make a stored id survive the return of an earlier record without a further rule.

A test gives 2,000 random sets of entries, also ones that no client writes, to the index in two orders. It found one wrong guess: that a replaced link always has an earlier entry. After a lost record its first entry can be later than its replacement.
Walking the chain step by step also corrected `find_continuation`, which had left the project at a later link that was listed again.

`NAME@ID` keeps the id of a link, since scripts have stored it and earlier clients must accept it.

## Operation ids

An id has 64 bits, like a charge token. 32 bytes would not have fitted reliably into a record of 2 KiB with the longest move and verdict.

An id cannot tell a retyped `rm` from a new one. So the rule stays that such a command fails once if it also applies to the present version, and scripts get `--operation-id`, which has no such case.
That id is keyed with the account's secret, because a team's writer could otherwise use an owner's id first, and so turn that owner's edit into a repetition.

An addition's id needs no new state: it derives from the token of the unfinished upload. Comparing content stays, because another member's copy of a card is another operation.

## Snapshots

A snapshot shares the index, and the catalog copies the index before a change only while another snapshot has it. A persistent map would avoid that copy, but a team's index is rebuilt for each record anyway. The copy was not measured.

## The cost of a `put` after 300 uploads of its name

Each `put` opened every listed upload of its name that was up to 64 MiB larger, also for a stream, which can never equal a directory. An addition opened every sibling of its name, and folded the case of all names once for each number.
Now only a directory is compared, with at most four uploads whose fingerprint is equal or unknown. An addition skips the smaller siblings, and all but eight of the larger ones.

The figures are the client's CPU time in ms for one `put` of 1 to 100 kB: the median and the range of five runs, alternating between the programs. They are from one machine with busy cores, three nodes on loopback, and stores on tmpfs.

| Source | f9b22bd3, first uploads | New, first uploads | f9b22bd3, after 300 | New, after 300 |
|---|---|---|---|---|
| Standard input | 70 (69 to 79) | 64 (61 to 67) | 177 (67 to 219) | 59 (54 to 65) |
| A card | 72 (67 to 78) | 70 (58 to 78) | 191 (97 to 296) | 81 (77 to 84) |
| A card, with `--into` | 86 (76 to 92) | 80 (75 to 90) | 304 (226 to 328) | 107 (95 to 118) |

Each column has all changes together; the first two rows depend on the first change alone, and the third on the second. Two costs still grow. Each command decrypts the whole catalog, and an addition reads its whole directory
and compares each sibling of its name that has exactly its size.

## Undo beside a later card

`undo` merged a removed directory with a later one of its name, which suits a day but mixed two cards. Now two directories that `put` has read from a source are never merged. They have a time, which those of `--into` and `mv` lack.
The first attempt compared the content of the editor's entry, which has no spans, and so added a second copy of a card that had been saved again. `EditTest.HistorySurvivesRepeatedLink` caught that.
