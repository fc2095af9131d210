# One flipped bit in the index hid intact chunks

**Found by** an independent tester (a model), storage.

**Symptom.** A node counted 283 of its 500 chunks, and 20 never reached another node.

**Cause.** SQLite's `quick_check` covers neither the order nor the values of rows.

**Fix.** Each segment's row has the sum of the checksums of its chunks' rows, which unlike a checksum in each row also shows a lost row. The
start verifies all rows and their order. A running node verifies a page every 10 s, and rebuilds a corrupt index without a restart.

**Cost.** The index has version 3, which 0.2.0 refuses. The migration takes the existing rows as correct unless their order is wrong; the
scrubber finds the others. Each put and removal updates one more row.

**Tests.** `CorruptionTest.NoFlippedBit*`, `IndexDamagedWhileOpen*` and `IndexOfVersion2*` in `src/storage/corruption_test.cpp`;
`tests/faults/storage/test_index_bit_flip_is_detected.py`.

`IndexDamagedWhileOpen*` fails without the rebuild at run time.
