# Java's streaming reader refused the gateway's archives

**Found by** an independent tester (a model), connectors.

**Symptom.** `jar t` on standard input: "only DEFLATED entries can have EXT descriptor".

**Cause.** A stored member with a data descriptor has no end that a streaming reader can find.

**Fix.** A file is a deflate stream of stored blocks, whose size is still known in advance. Its descriptor has
64-bit sizes only beyond 4 GiB, as Java expects. Other entries have their checksum in the header.

**Cost.** 5 bytes for each 64 KiB, and one more copy of the bytes.

**Tests.** `tests/faults/connectors/test_zip_is_read_by_streaming_reader.py`;
`test_zip_archive_restores_the_tree`.
