# Naming a file on a share without hard links

## The problem

`get` reserved the final name with an empty file, then renamed over it. A kill or a lost connection between the two left a clip of
0 bytes. While a batch of files gets its names, the process is in that interval for much of the time.

## Options

| Option | After a kill | Against another `get` | Against another program |
|---|---|---|---|
| Reserve the name (0.3.0) | an empty clip | exclusive | exclusive |
| Check, then rename | clean | overwrites | overwrites within one round trip |
| A lock file with a timeout | a stale lock | a paused holder overwrites | the same |
| A claim directory with fencing | a hidden entry, which any `get` removes | exclusive | the same |
| **A claim that names its content** | a hidden entry, which the repeated `get` removes | exclusive | the same |

`bug-interrupted-get-leaves-empty-file.md` rejected locks because of the timeout. Both claims need none.

Fencing was built first: each claimant moved its file into `.larkspur-partial-NAME.claim` and unlinked the others' files. It passed the tests
below, but deleted other commands' downloads, fetched a file again after a kill, and took two renames, which
`test_files_are_synced_before_and_directories_after_the_renames` refused.

Now a claimant only creates an entry there with the name of its partial file, which is a hash of the content, and lists the directory. Of two
claimants at least one sees the other, and ends with `busy`. The repeated `get` has the same entry, so it takes the claim over.

## The cost

Another program that creates the very same name during that one round trip is overwritten, as on a local exfat-fuse drive already. No
protocol has both properties, because the share's only exclusive operation creates an empty entry. A kill is far more likely than that
collision. A file takes about five more calls. A share that caches listings can hide a claimant; that was not tested.

**Tests:** `test_get_reserves_names_on_share.py` stops a `get` at each step; `test_killed_get_leaves_no_empty_file_on_share`.

## Reversed: the reservation is back

An independent review (by a model) paused `get` at the rename, and let `dd conv=excl` create the name through a second mount. Both exited with 0,
and the file of `dd` was gone. With the reservation, `dd` fails instead. A share's cache of absent names can lengthen that interval, because only
a creation must reach the server; that was not measured.

The proof above holds: one of the two faults remains. But they differ in kind, so likelihood is the wrong measure. The empty file follows a
failed command, sits beside its staging area, and is replaced by the repetition. The overwritten file may have had no other copy, and nobody is told.

Also considered: a symbolic link to the partial file as the reservation (such shares often have none), a child process that outlives SIGKILL (not a
lost connection), and renaming whole directories (not for one file, or `--update`).

What the reservation does not stop: a program that overwrites without checking, in the same interval. A local drive keeps its lock and no
reservation, as in 0.3.0; there the interval is two local system calls.

**Tests:** `test_get_reserves_names_on_share.py` replaces the claim's tests. `test_killed_get_leaves_no_empty_file_on_share` is expected to fail again.

## A child process makes both calls

That left one fault on each kind of drive: `strace` paused `get` on exfat-fuse at its rename, and the file of `dd conv=excl` was replaced. The child process had been
rejected because it does not help after a lost connection. But it removes the frequent cause, a signal, and so lets local drives use the reservation too.
The directory lock, its timeouts and the wait at the exit are deleted.

The child has its own process group and blocks all signals. On Linux it is a `clone` that shares the memory and the descriptor table: after a `fork`, its exit would
close a copy of each descriptor, which on NFS and FUSE flushes the file and can consume its write error. On macOS, where only the last close counts, it is a `fork`; that has never run.

A disconnection between the calls still leaves an empty file, by the proof above. The command then fails.

**Tests:** `test_get_reserves_names_on_exfat.py`; `test_killed_get_leaves_no_empty_file_on_share` has lost its marker.
