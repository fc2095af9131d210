# Leads on copies and downloads that were left as they are

**Found by:** independent testers (models), drives, plain use and clients. None loses footage or reports a false success for a file.

| Lead | Why it stays |
|---|---|
| `--copy-to --update` and `get --update` refuse a history that has grown on both sides | Both sides have a generation with one number, so no valid chain has both. The refusal changes nothing |
| A kill in `write_file` leaves `ascmhl_chain.xml.XXXXXXXX` | No program reads it, and a card's own such file must stay in its copy |
| A copy drive that hangs stops the command | A blocked system call cannot be cancelled. |
| A resumed `get NAME/PATH` keeps the finished files of an earlier card at that path | `get` never removes a file, and one that differs is a failure |
| A repeated `put --into` of a remounted exFAT card paid two chunks | exFAT stores no time for its root, and exfat-fuse shows 0 after a remount. That is a [new manifest](../../decisions/system-metadata.md), once; the link stays |
| `put --update` and `undo` can add names that differ only in letter case | They are distinct on the source and as S3 keys, whose exact name an `undo` must restore, and `get` reports a drive that merges them |
