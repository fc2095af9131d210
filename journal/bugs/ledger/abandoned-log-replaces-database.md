# The log of a refused second upgrade can replace the true one

Found at `88c33a4b`, and fixed in `28a64c19`: an upgraded database never undoes the first term of its log. Test: `test_abandoned_log_replaces_no_database`.

1. A network upgrades from 0.3.0 with `serve --replica`, and no replica is a bootstrap node, against the guide's advice.
2. The ledger's host goes back to before the upgrade, and upgrades again without that option. The fence on the witnesses makes the ledger refuse
   all accounts, but it has already created a second log on the bootstrap nodes. Each restart raises that log's term.
3. The administrator restores as the error says. The true log continues.
4. The ledger later starts without the option while its replicas have no quorum. It polls the bootstrap nodes, takes the log with the higher term,
   undoes the true entries and serves the result without `is_restore_pending`.

On the real programs, a deposit and four payments disappeared, and 400,000 units of earnings were paid out again.

Terms of two logs are not comparable. Each control entry therefore also carries its log's id, and an election ignores
replicas with another one. Reading the fence before the first set is created would also keep the second log from existing.
