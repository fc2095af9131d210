# Review of dated facts and fresh checks

An independent tester (a model) tried to get a wrong label from the real programs, on one Linux machine, in the terminal and in Chromium.

## Found and fixed

| Steps | Got | Now | Test |
|---|---|---|---|
| Add a card on a share while the daemon runs, and exchange it for an edited clone within 10 s | SAFE TO ERASE, also without the card | On a share, on Windows and on macOS, each check needs the card, unless it has change times | `test_share_gets_a_clone_at_once` |
| Record more on a verified card, add it again, and eject it before that job runs | the first job passed its check | That check fails until the later job has verified the card | `test_grown_card_was_added_again` |
| Check a job without `--verify` once with the card | later checks passed without it, although such a job notices no clone | Each needs the card, as the guide says | `test_job_without_verify_keeps_needing_its_card` |
| Set the wall clock back | SAFE TO ERASE an hour after its check | The monotonic clock bounds it too | `test_clock_step_extends_no_label` |
| Suspend for 8 hours after the proofs of a check, and lose a chunk meanwhile (simulated) | SAFE TO ERASE, dated after the suspend | A check or a job repeats its proofs, and a command fails | `JobCheckTest.*AfterASuspend` |
| Stop the daemon, and remove the card's upload | the page kept SAFE TO ERASE for 16 s | It shows VERIFIED while an answer is 2 s overdue | `test_stalled_daemon_leaves_only_the_dated_fact` |
| Queue a second card under a bandwidth limit | "the link or the nodes are slow"; 10 minutes in all, but 14 for one card | The limit is named, and the total is at least each card's estimate | `test_second_card_under_a_bandwidth_limit_names_the_limit`, without the estimates |

The gap of the first row was longer than 10 s, because nothing shows an exchange during the read either. Its fix ends the check without the card for most users of Windows and macOS, until those systems have an insertion id.

## Tried without a wrong label

- Another home of a team's owner renamed the project, reused its name, updated the card, moved another clip to a clip's path, removed, undid and forgot. Both kinds of check followed each step.
- A home of f9b22bd3 had an intact, a grown, two removed cards and a queued one. After the upgrade, only the intact and the queued one passed, and the released program refused the home.
- Of seven nodes, five passed a check. Four, with one stopped, and three failed it, and `verify --all` exited with 75.
- Killed checks gave no label. With no stored challenge left, a check downloaded the card.

## The seeded model on broken builds

| Removed from the product | Seeds that fail, of 6 |
|---|---|
| the lease | 6 |
| the requirement that every file is listed | 5 |
| the refusal of a possible clone without the card | 3 |
| the requirement of five proofs without the card | 1 |

The model counts the copies of data chunks only, so a check that ignored parity would pass it. `JobCheckTest` covers that.

## The time of a check

One run with real programs: a card of 2 GiB (2,093 chunks), and seven nodes on tmpfs and loopback, all on 8 quiet cores. Each node hashes the whole card, so this does not predict a large network.

| Check | Time | Received |
|---|---|---|
| With the card | 4.2 s | 45 MB |
| Without it, each of three times | 2.4 to 2.5 s | 0.9 MB |
| Without it, and with no stored challenge left | 3.7 s | 2,196 MB |

## Not tried, or left open

- Nothing ran on Windows or macOS, after a real suspend, or in a home that was restored from a backup, which can reuse a challenge.
- An earlier release did not record that its job may have read a clone on a share, on Windows or on macOS. Such a job passes a check without the card.
- Only a check or a later job makes a card count as changed. An interrupted `put` of the grown card does not, and the label then says that later recordings are not saved.
- A `put --verify` of several sources does not notice a suspend during its last round of proofs.
