# Leads on the ledger that needed no fix

Independent testers (models) read these in 0.4.0 or its first fixes. Their other leads have a file in [bugs/ledger](../bugs/ledger/).
Each was judged by reading the code; none was run again.

| Lead | Result |
|---|---|
| Three bootstrap names of two nodes give a log of one replica | True, and no loss goes unnoticed: each restart of that replica counts as a restore |
| `invite --positions 64` allows 256 | True. In certificates of all releases 64 means no limit, as the option's help says |
| `check` fails against a running ledger of 0.3.0 | True, with `unsupported_version`. That release's own `check` works |
| `deposit --csv` of 0.3.0 holds back a row without an option to decide it | It credits nothing wrongly. The current command decides the row |
| After both copies lose the replicas, the earlier one can win and fence the other | Either may win, and has every confirmed change. The guide says to delete the old copy |
| `replica add` accepts a local address that later calls refuse | A replica joins only after it has copied the log, so the command fails and names the reason |
| Two restarts of a single replica gave no restore | That was a test network, which trusts a single replica |
| A killed `restore --move` cannot be repeated with `--move` | True if it has left a `-wal` file. The error says to copy, and nothing is lost |
| Each payout raises the network file's sequence number by a million | No overflow: files and messages have 64 bits and the database 63, which last for 9e12 payouts. `reconcile` requires consecutive numbers, so no file can raise it further |
| An announcement can replace a concurrent first `publish` | No: `store_own_file` now checks its predecessor at sequence 0 too |
| `invitations` lists a suspended token as usable | No longer: it has `is_suspended` |
| One silent node in the random group makes a payment `busy` before the first census | True. The client repeats it, and nothing is charged |
| `revoke-node` of an absent node ignores paid chunks that no census has seen and no client has reported | True. Counting them would refuse it after every cancelled upload, whose chunks look the same |
| A backup over 32 days old may repeat a delivered alert | Possible, since alerts are in expiring entries. None is lost |
| `--new-rows` for a possible return is not remembered | True. Later imports name the row, and credit nothing |
| On PostgreSQL, a conversion behind a long `backup` ends `serve` | Possible after 15 s. The conversion is one transaction, so the next start repeats it |
