# The leads of the stress tester

**Found by** an independent tester (a model), stress. A test confirmed each of the first three.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A read failed with `unavailable` after its whole retry time, although its stripe had lost only as many chunks as it has parity | Readers share a decoding, which counted the first reader's chunk as lost even if that was only late | Once too many chunks are overdue, the decoding fetches that chunk too | `ChunkLoaderTest.ALateChunk*` |
| For one in 256 keys, an upload of one byte had the same data and parity chunk, so one loss took both | The parity is the encrypted data, and a byte has few values | The stripe takes another key. Stored uploads of that kind stay as they are, on five nodes | `ParityTest.AChunkOfOneByte*` |
| Under `ulimit -f`, `put` and `get` ended without a message | The default action of SIGXFSZ | The programs ignore it, so the write fails with `io_error` | `test_get_reports_file_size_limit.py` |

The others were not reproduced, and none of them is a loss or a false success:

| Lead | Result |
|---|---|
| With all nodes paused, `get --retry-for 15s` took 91 s | `test_every_wait_ends.py` now bounds such waits |
| After the price floor rose, a `put` once ended with `no_agreement` instead of `price_too_high` | By reading, a sample of prices that is up to 10 s old lets a chunk use up its variants. It pays nothing, and the next run names the price |
| `check_funds` credits an unfinished upload of other content with the same path, size and card id | Such an upload starts although it exceeds the balance, and ends with `insufficient_funds`. Its chunks stay paid for the next run |
| With 32 descriptors, `get` fails some files; SQLite's lack of memory is an `io_error` | Both are explicit errors with status 1 |
| `get` keeps each directory in memory; the first pass of a resumed `put` may hold many packs of tiny files | Not measured |
