# Review of teams, edits, the S3 endpoint, administrative roles and pins

A model that wrote none of the code read it, and used the programs from dbbfb6c1 to e5592d3a on one overloaded machine, so times are only hints. Most cases ran once.

## What broke

All of these are fixed.

| Case | Result | Cause | Test |
|---|---|---|---|
| Debian 12's boto3 saves an empty object, and then one that is refused | success after 30 s, for an absent object | The server sent no `100 Continue` for an empty body. That botocore then keeps the status for the connection's next request | `test_refusal_after_empty_object_is_reported` |
| `rclone sync` to a new bucket `film`, beside the project `Film` | A verified card of `Film` was removed | Buckets were found as typed names are, in any letter case | `test_bucket_name_must_match_project_exactly` |
| `key rotate` by a member who has never had a balance | refused; the thief transferred the team's balance | A rule from before teams: such an account had nothing to protect | `test_unfunded_member_can_rotate` |
| `rm` a clip, add another of its name, `undo`, and `rm` the numbered copy | SAFE TO ERASE for the first link | An edit and its undo cancelled, although the path had changed | `ClipRemovedUnderItsNumberedName*` |
| `rm` two cards, and add the first again with 0.3.0 | SAFE TO ERASE for the second, and nothing to undo | That release repeats an earlier link, and the history followed each link's first entry | `HistorySurvivesRepeatedLink` |
| The endpoint restarts with a full spool, and the tool starts a new upload | `SlowDown` for each part | Only a request for the old upload started its stream | `test_upload_abandoned_before_restart_*` |
| Pin a card, add and pin a second, add a third, and go offline | The second did not exist | The mount showed the version of the first pin | `test_pins_of_several_versions_*` |
| Move a pinned card, and pin another at its path | The first was evicted | A pin replaced each one with its path | the same |
| `at-risk` with a monitor's key | refused after the whole scan | It also lists the accounts. Each request was tested with each role, but no command | `test_monitor_reads_the_metrics_*` |

The first had shown itself already: a test with an empty part passed, but took 30 s on any load.

Left as they are:

- `put --into` of 0.3.0 drops the S3 metadata and ETags in the directories that it rewrites. The guide says so.
- `undo` merges a removed card into a later one of its name, and restores an overwritten object as `NAME (2)`. Nothing is lost, and the guides say so.
- A commit records only the common parent of its removals. So 2 of 9 `put --verify` beside S3 deletions said NOT SAFE TO ERASE of an intact card. Since 4587e8f2 the verdict also accepts an unchanged entry at its path.
- A commit that a kill has interrupted can stay in `ls` as unfinished. So did an aborted multipart upload before 4587e8f2.
- After `key rotate` in its own home, the endpoint refuses every request until it is restarted.

## What held

- **A recorded history.** Twelve clients used two endpoints of two homes for 110 s, beside `put --into --verify` and `mv`, through seven kills of an endpoint and three of the ledger with a node.
  Of 422 confirmed changes, 16 were multipart uploads with shuffled parts. All 326 reads, and a recovered home's `get`, had a permitted value, and the statement equalled the balance.
  So it was after the fixes, with 879 changes, 650 reads and eight kills.
- **Edits.** A `mv` that was killed at four points took effect and was paid once; its repetition waited up to 15 s for the lease. An `rm` during `put --update --verify` denied the verdict.
- **Refusals.** A full spool disk, a full home, no funds and `--max-total` under four streams confirmed nothing. The same process continued after the first three, and paid for no chunk twice.
- **Keys** with control characters, both Unicode forms, 1,024 bytes or 60 levels were listed, read, deleted and restored. A truncated body saved nothing, and a line break in a `response-` parameter added no header.
- **10,000 objects** of 4 KiB from a team's writer, 64 at once, cost 643 chunks. A reader's first `ls` then took 32 s, before validation skipped shared blocks.
- **Roles.** Neither a writer nor a reader could move, replace, remove or transfer, by command or over S3. A running endpoint followed a promotion and a removal. Two members who saved one card at once paid 25 chunks together,
  five concurrent uploads kept a budget, and six concurrent transfers with one reference moved the money once. After a removal during an upload, the owner paid only for the project's two chunks.
- **Restores** with the log, without it, and without it from a backup that precedes the team. The removed member stayed out, no card or edit was lost, and repeated transfers gave the earlier balances.
  After the last kind, a home from a member's kit lists no team.
- **Release 0.3.0** listed, fetched, verified and renamed edited projects, and its `key rotate` kept the owner's team.
- **Pins** survived three kills, concurrent repetitions, a renamed project and a member's rotation, and a repetition repaired damage. Twenty further commands gave a treasurer and a monitor only what the guide says.

Only through their own tests: a changed client, alerts, and the portable programs for amd64. Not tried: the pages, PostgreSQL, arm64, and goodput.

## Changed tests (a model's review)

| Test | Verdict |
|---|---|
| `NewcomersRevealAStatefulNat*` | Weaker in its aim, which was an expected failure and is now a stated limit. It asserts more than the old one did |
| `PaidChunkNamesTheIsolation`, `PromptRefusalsByRelaysShedNothing`, `ChangeThatReachedNoReplicaIsNotConfirmed` | As strict: only the set-up follows the design |
| `JoinCosts*`, `DialsOfAJoin*`, the cases restored in 7665c414 and 35e407e5, `test_check_finds_damaged_page_*`, `WriteOffTest` | Stricter |
| `TimersOfNodesThatStartTogether*` | Stricter than before the change. Its window for bytes is 10 s, where that of 0.3.0 was 1 s |
| `StarvationOfThreePeers*` | Weaker: it skipped a node that announces overload. Its limit of 5 minutes for such a node is **restored**; that of 60 s cannot hold for it |
| Scenario `synchronized-start` | It now judges every window, but no bytes to the ledger, so it would miss a burst of the nodes' own requests to it. Not restored |
| The tests under Wine | As strict on Linux, except that an unmount may take 10 s. Under Wine six tests and one assertion are skipped |
