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
