# `serve` created empty books, and `restore` kept a damaged key

**Found by** a review of the project's records (a model).

**Symptom.** Found by reading: a directory that had lost its books and `database.url` was served as a new
network, and a restore in place left a damaged `ledger.key`.

**Cause.** `database.url` was the only sign that a directory had served, and `restore` copied only absent
files.

**Fix.** A published network file or a peer cache is such a sign too. `restore` renames a damaged key to
`NAME.damaged`, and copies that of the backup.

**Tests.** `tests/system/test_ledger_administration.py`.
