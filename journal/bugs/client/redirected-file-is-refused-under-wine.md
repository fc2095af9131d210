# Under Wine, `put -` took a redirected file for a pipe

**Found by:** the first run of `make test-windows` since 0.4.0: 11 of 255 tests failed.

| Tests | Cause | Fix |
|---|---|---|
| 7, with `put - < FILE` | The new refusal of pipes asked for the whole status, and Wine gives an inherited handle no volume. A program of ten lines showed that | It asks only for the handle's type |
| 3, which read progress as JSON | Each `put` now reads the volume's serial number, by a call for which Wine prints a message | The number comes from the status of the path, where it is the same |
| 1, which restarts a killed S3 endpoint | The port was still bound, presumably by wineserver: a second later, that program could bind it again | The harness waits until the port refuses connections |

None gave a wrong verdict or copy. The next whole run had no failure.
