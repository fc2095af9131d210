# Review of project ids, operation ids and undo

An independent tester (a model) ran these on one machine, with five nodes on loopback or on virtual time.

| Promise | What was tried | Result |
|---|---|---|
| A repeated command takes effect once | Three homes, one of f9b22bd3, add 24 cards of one name. Two more repeat each other's `mv` and `undo` by `--operation-id`. Attempts are killed at random, the project is renamed six times, and the ledger restarts. Once in an account, and once in a team, with all homes of its owner | Each card once, one project, one id (`test_killed_commands_change_project_once`) |
| The same after a restore | `undo --operation-id` after the backup, repeated in two homes, with and without the log | One effect, and the same project id |
| An undo keeps cards apart | A model of 40 random `put`, `mv`, `rm` and `undo` commands, and then undos of all edits | [Two bugs](../bugs/catalog/chain-of-undos-mixes-cards.md), both fixed. Seeds 0 to 149 then passed |
| A mount or pin follows its project | A client of f9b22bd3 renames it, reuses its name with the same first card, swaps both names, and forgets it | The mount showed the right cards each time. The new project's pin did not replace the earlier one |
| An S3 write reaches the bucket of its name | Another home swaps two names; a bucket is deleted and created again | Right, and the new bucket has a new id |
| A job follows its project | A `rename` before its first run, and after a killed one | **The card goes to a new project of the old name.** Open: `test_job_follows_renamed_project` |
| A gateway serves no names by default | A name, its start page, and a pinned link without a network | Only the link is served |

A command that is killed while it has the catalog's lease delays all other writers by up to 15 s, so the first test takes over five minutes.

Not tried: the amounts of statements beyond a reading, a team's writer with another account, a forked project, the pages' undo against a concurrent edit, Windows, and catalogs of thousands of versions.
A client of f9b22bd3 does not trace numbered paths, so its `undo` can still restore a clip into the later card.
