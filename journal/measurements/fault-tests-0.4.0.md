# The fault tests and the broken builds after the redesigns

Neither the slow fault tests nor `make mutations` had run since the ledger's log, membership and the upload path were replaced.
All runs shared 14 cores with other work, at a load of 100 to 800.

## The first pass of the fault tests

527 tests took 42 minutes on 10 workers, and 12 failed.

| Tests | Cause | Change |
|---|---|---|
| 1 | [`doctor` passed a full node](../bugs/node/doctor-passes-full-node.md) | the product |
| 7 with programs of 0.2.0 | A new network's file is of version 3, so the set-up failed | They use an upgraded network's ranking. One then showed that `ls` omits a payment whose answer a killed 0.2.0 never recorded; the debit is right. It now kills that release between payments, and 0.3.0 at any time |
| 1 | `leave` now asks a log replica to keep running | The test expects that status, and stops the node as before |
| 1 | Five survivors of nine are no longer isolated | Five of ten die |
| 1 | Two chunks stayed incomplete after 8 of 16 nodes were killed | The test leaves out chunks without a surviving holder |
| 1 | After 25 s offline, `put` lost 6.7 s where 5 are allowed, at a load of 420 | none |

I took the two chunks for a miss of repair, and read the reconciler for a list that stays marked as read after a deletion. Five more runs printed the
copy count of the incomplete chunks, which was 0. In two of five further networks, the killed nodes were all holders of a chunk: all seven, or six
and the full node, which had deleted its standby copy before the kill.

## The second pass

At `055090bb`, on 18 workers with the longest tests first, 529 of 532 passed and two failed as expected. `test_prepaid_chunks_leave_no_negative_balance_after_restore[intact_log]`
failed in its set-up: it transfers the balance that it has just read, and the ledger rightly refused, as the running `put` had paid 1,100 more. That race is still in the test.

## The broken builds

Every edit still applied, which `test_catalog.py` checks, and that was not enough:

- `double-debit` was not caught. Its text had moved to the recovery of payments, which its scenarios do not reach. It now doubles the live debit.
- The intact build failed `outage`: [a refusing ledger counted as offline](../bugs/client/refusing-ledger-counts-as-offline.md). The fault tests keep their log
  replicas on separate processes, so they hide whatever follows from the replicas being nodes, unless a test sets `replica_node_count`.
- No test with real processes had a payment wait for paused replicas. Killed ones close their connections, so the ledger refuses before it writes, and every other
  request confirms its reads afterwards. `test_payment_is_not_confirmed_while_majority_is_paused` now catches `answer-before-majority`.
- `old-disk-votes` is caught only by the wording of a refusal: the payout's poll of the nodes is a second defense, and refuses too.
- A slow first deposit made runs invalid. The command asks the bootstrap nodes for a newer network file, and the test bed counted those dials as unbound.

The scenarios ran five at a time. The first batch was invalid throughout, with 2 to 3% of late packets. Of the later runs:

- The intact build passed every check of `faults` in one valid run, and in one with 1.2% of late packets. In a third, on starved cores, its uploads did not finish.
  It failed `P3.repair_120_s` there and in `long-faults`, so only `P3.repair` of `long-faults` tells `no-repair` from the intact build under equal load.
- `receipt-before-sync` failed `P1.power_loss` in a run with 1.2% of late packets. A valid, starved run did not exercise that check, and a third was valid and failed it.
- The intact `corruption` ended before its repeated upload once, and passed `P1.repeated_receipts` in a second run.
- One `signers` run of `admission-without-dial` was aborted by a status request that timed out. The second was valid and caught it.
