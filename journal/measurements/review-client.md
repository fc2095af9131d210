# An independent review of the client's verdict, resumption and `get`

By a model that wrote none of the code, on Linux, with the real programs on a development network of five nodes.

## Found and fixed

| Fault | Entry |
|---|---|
| A clip in `System Volume Information`, `.fseventsd` or `.Spotlight-V100` was skipped and SAFE TO ERASE; unreadable content there counted as empty | [system metadata](../decisions/system-metadata.md) |
| An upload that 0.3.0 began paid again for 29 of its 92 chunks | the same |
| `ls` suggested a command without the `--exclude` of a later attempt | [the hint](../bugs/client/resume-hint-drops-options.md) |
| `get` replaced another program's file on a share, and both exited with 0 | [renames](../decisions/rename-on-shares-without-hard-links.md) |
| `get --mhl --include` did not fetch `A001.MHL`, and recorded a damaged clip as an original | the pattern now ignores case |
| A `<hash>` in a second `<hashes>` or another element was passed over, so its damaged clip passed. No real program is known to write that | the parser now takes any depth |

## Held

- 33 commands, each as text and as JSON, against 0.3.0: budgets over several sources, dry runs, refusals, SIGINT, SIGTERM, SIGHUP, catalog commands
  and a key rotation. Exit statuses and costs were equal. The lower bound in "needs at least N chunks" and the order of two uploads differed.
- An interrupted `put --into` of 0.3.0 without system metadata paid only for the project's two chunks.
- MHL lists with absolute, Windows, `./`, parent and indented paths, in UTF-16, and in upper case: an intact card passed and a changed one failed.
  A compressed list, an empty hash and a history without its chain were not checked.
- `--stdin-from-command`: a failure at a chunk boundary or after the output was closed, a command that exits with 0 on SIGINT, options and a link as its arguments.
- `-` as a link, with a byte order mark, CRLF and two lines. A repeated `get` over a changed byte or another link target overwrote nothing.
- The hint, run by bash, with a newline, an apostrophe, a backslash and bytes that are not UTF-8, and the patterns `[a,b]`, `++` and `--verify`.

A wrong guess: `put --verify` waited about 15 s for one copy, which looked like a regression. With the order swapped, 0.3.0 waited. It follows
the other client's interrupted, throttled uploads in both runs; the cause was not found.

## Open

- Repeating a *finished* upload of 0.3.0 that has system metadata pays for the shifted packs.
- By reading: that repetition keeps the earlier link even with `--exclude Thumbs.db`, although the link has the file.
- A list whose name begins with a dot is not read.
- Lost catalog records were checked only by their existing tests.

## Changed tests

| Test | Result |
|---|---|
| `test_failed_producer_fails_put`, `test_link_is_hidden_from_first_instruction` | stricter for the new options; a bare pipe and a link as an argument are limits |
| `test_lone_empty_mount_point_denies_verdict` | weaker, and rightly: a directory that was never a mount point does not differ from a camera's empty one |
| `test_killed_get_leaves_no_empty_file_on_share` | passed only by giving up exclusive creation, which no test required; now one does |
| `test_get_detects_shared_write_error`, `payment_test.cpp`, `dishonest_test.cpp`, `upload_log_test.cpp`, the removed markers | as strict |
