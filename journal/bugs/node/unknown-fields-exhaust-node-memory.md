# Padded requests exhausted the memory of a node

**Found by:** an independent tester (a model), review.

**Symptom:** About 735 sequential `StoreChunk` requests with an unknown field of 500 KiB ended a node with 512
MiB.

**Cause:** The coordinator kept and forwarded the parsed request, outside the request budget. A cached beacon
could be padded too.

**Fix:** `RpcServer` checks a limit per method before it parses. Each request with an address and a beacon has
at most 2 KiB.

**Cost:** Later fields of these requests must fit into 2 KiB.

**Tests:** `test_unknown_fields_stay_within_node_memory.py` in `tests/faults`;
`NodeTest.RefusesPaddedRequestsThatItWouldKeep`.

Discarding unknown fields was the first idea, but the lite runtime cannot do that, and a known field can be
padded as well.
