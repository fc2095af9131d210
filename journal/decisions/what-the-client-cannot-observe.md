# Three cases in which no program can tell right from wrong

Each has two histories that give the program the same input, and need different answers. Each now has a way to supply what is missing.

## A pipe whose producer failed

`head -c 3M; exit 1` and `head -c 3M; exit 0` give `put -` the same bytes and the same end. Refusing pipes would break every script
that rightly uses `pipefail`. With `--stdin-from-command`, `put` is the producer's parent. It waits for the status at the end of the
output, before the last piece and the manifest are stored, so a command that fails within its first MiB costs nothing.

Two details: the client ignores SIGPIPE, which a child inherits, so it is reset. And Windows passes a `.bat` file's arguments through
`cmd.exe`, which evaluates them, so such a file must be run as `cmd /c`.

**The limit:** a plain `put -` without `--size` only warns.

## A link in the process list

The kernel publishes the arguments in `execve`, before the program's first instruction. An environment variable would reach the command
of `--stdin-from-command` and other children. `@FILE` would collide with names in the catalog. `-` reads standard input, which a file,
a password manager and a paste can all supply, and it keeps the link out of the shell's history.

**The limit:** a link that is given as an argument is visible until the program has started.

## An empty directory that was meant to have a card mounted

`mkdir B; mount; umount` leaves the same state as the copy of a card on which a camera made an empty `B`. The tests required both answers:
`test_designated_mount_point_alone_denies_verdict` requires the verdict for an unmarked empty `B`, and the first
`test_lone_empty_mount_point_denies_verdict` forbade it for an unmarked empty `cards/B`.

| Option | Result |
|---|---|
| Deny for every empty directory | Denies nearly every card, so the option that accepts them becomes a habit |
| Exempt FAT, exFAT and cameras' directory names | A word list, and it still denies every project template |
| Deny for a directory that has only empty directories | Passes both tests, but denies `DCIM/100MSDCF` and misses `shoot/B` |
| **The home records where its sources had drives mounted** | Chosen. A hand-made mount point is used again and again, and no camera's directory is ever in that log |

**The limit:** the first use of an unmarked mount point, with no card mounted beside it. The output lists the directory as empty, and the
verdict is true of what it names: erasing that tree erases nothing of the absent card.

On Windows a mounted drive is a junction, also while the card is absent, so it already denied the verdict. `list_mount_points` now asks
the mount manager, so that a drive also marks the empty directories beside it, and enters the log. Wine has no such mounts, so that is untested.
