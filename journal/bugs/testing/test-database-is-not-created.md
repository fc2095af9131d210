# The unit tests on PostgreSQL aborted on a loaded machine

**Found by** CI, once: two shards could not create their next database. The error was not printed.

**Cause.** Not proved. That set-up ran under the ledger's own limits: 2 s to connect, and 8 s for `CREATE DATABASE`, which copies hundreds of files to a shared disk.

**Fix.** The set-up has 60 s and 5 minutes, and prints its error. The statements of the ledger keep their limit.
