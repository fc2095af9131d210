# What SAFE TO ERASE may say

## The problem

The verdict proved that a directory equals its upload. A user reads it as "this card is saved". The two differ
for an empty mount point, for a directory of symbolic links to cards, and for a copy that was damaged before
it was uploaded. Release 0.1.0 said SAFE TO ERASE for all three.

## Decisions

| Case | Options | Choice |
|---|---|---|
| A directory without data | refuse every such `put`; deny only the verdict | The verdict, before anything is paid. A plain `put` of an empty directory was documented, so it only warns, unless that path has an unfinished upload: then the card was pulled. |
| A link that leaves the source | deny only if its target has files; always deny | Always. A link to an unmounted card dangles, and that is the dangerous case. The test card had such a link, and four archived fixtures needed `--exclude`. |
| An empty mount point below the source | deny for any empty directory; read `/etc/fstab`; compare with its neighbors | Cameras create empty directories, and card readers are rarely in `fstab`. It denies if a drive is mounted at the same depth of the same file system, also a ZFS or btrfs subvolume. That missed a card without a mounted neighbor, so [the system's mount points](warnings-and-defaults.md) now deny too. |
| A mount point with only `.DS_Store` | count all bytes; ignore system files | The first version counted all bytes, and said SAFE TO ERASE. |
| The comparison fails | probe the other chunks; stop | Stop. A probe without the source downloads its chunk, so one mistyped path downloaded a whole project. |
| A file of the MHL history is absent | ignore it; deny | Deny, unless it is excluded. An incomplete copy is what the history exists to reveal. |
| Several generations disagree | the latest hash; the earliest | The earliest that did not fail. A later "failed" generation records the damaged hash. |

## Hashing without a second read

A separate pass for the MHL would read the card a third time: by calculation 15 minutes for 80 GB at 90 MB/s. The
comparison already reads every piece from the device, but out of order. Each piece now waits until its predecessor
is hashed, so the comparison's own window bounds the memory, and no reorder buffer exists. The same pass gives
every file an XXH64 for the insurer's report.

The manifest has no hash of a whole file, and adding one would serialize the encryption of a file's pieces. So
the report has XXH64 only for files that this home has verified, and for all files a hash of the chunk list.

Written generations have no directory hashes, which the schema makes optional. They and their chain files passed
`xmllint` with the ASC's two schemas, on top of the ASC's two sample cards. That check is not automated.
