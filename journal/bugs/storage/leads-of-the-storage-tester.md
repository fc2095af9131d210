# The remaining leads of the storage tester

**Found by** independent testers (models), storage and repair, by reading. A test confirmed each of the first three.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node deactivated all bands with "all downloads fail", while its sources were only busy | Failures of an hour before still counted, because only a fetch reset them, and their chunks had come by pushes | Failures count only while the last one is under 5 minutes old | `BlockedFetches.OfAnEarlierHour*` |
| `leave` named no cause and never ended while the node was offline | A failed lookup only left its chunks unproved | It blocks the departure, so the command fails after a minute | `LeavingNode.IsBlockedWhileItsLookupsFail` |
| After a run with the index in memory, each chunk that it had deleted counted as damaged, without a bound, and `leave` downloaded them all | The next start trusted the outdated index on the disk | The first removal of such a run deletes that file | `FullIndexTest.TakesNoChunkForDamaged*` |

**Cost.** The start after such a run rebuilds the index. Entries that an earlier release has logged this way stay: they cannot be told from losses, and only make `leave` slower.

| Other lead | Result |
|---|---|
| `leave` cannot start on a read-only file system | By reading, it fails at once with the error of the write, and gives no verdict. The node withdraws for its failed disk, and hands its chunks off anyway. Left as it is |
| Full nodes that release bands in turn took 520 s | [A release now takes all bands that do not fit](../replication/full-node-releases-bands-too-slowly.md). That network of 13 nodes was not run again |
