# `leave` hung on read errors, and trusted indexes for damaged chunks

A tester (a model) had left these as untested leads. Each was confirmed by a simulated test that fails on release 0.3.0.

| Case | Symptom | Cause |
|---|---|---|
| A chunk returns `EIO`, and a holder lacks it | "1 are not yet proved" for ever, also with `--ignore-damaged` | `EIO` unlists nothing, so the chunk was neither provable nor damaged |
| The index returns `EIO` | "0 of N are checked" for ever | A failed listing only queued its interval again |
| The own copy is corrupt, and five holders list copies that they cannot read | "Safe to switch off" | Unlisted chunks were checked by index queries alone, for want of bytes to check a proof against |

**Fix.** A chunk that could not be sent is read once more. If that fails it counts as damaged, and each check retries a batch of those.
Any failed query of the store blocks the departure and is its stated reason. A failed `refresh_index` used to be ignored; it now withholds
the verdict, because a restored segment may be unlisted. Damaged chunks need five proofs like all others: the verifier fetches one copy and checks its hash.

**Rejected.** Blocking whenever the count of unproved chunks stops falling: a slow uplink looks the same for hours.

**Cost.** One download for each damaged chunk. Beyond 32,768 unreadable chunks without five other copies, `--ignore-damaged` fails too.

**Tests.** `LeavingNode.IsBlockedBy*`.

## `leave --cancel` without the ledger

The node took its positions back at once, and reported its return when it could. A restore in between would not wait for it.
It now stays withdrawn until the ledger has recorded the return, but only if it may have reported a departure.
Withholding only receipts was the alternative: such a member would keep its rank and sign nothing, which is worse for uploads than its absence.
Test: `test_departed_node_takes_no_positions_until_ledger_records_its_return`.

## Stop signals

PID 1 gets no signal whose action is the default, and Asio restores that default after each wait. The programs now install a handler
in both places. Forking a minimal init process would also work, but changes the process tree for every container.
Reading the code showed a second case: `larkspur-node run` recovered its store on the loop's thread, so it ignored SIGTERM for a whole rebuild of the index, as any PID.
Tests: `test_stop_signal_ends_blocked_command.py`.
