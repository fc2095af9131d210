# The account key went to a server that is not the ledger

**Found by:** an independent tester (a model), review.

**Symptom:** A proxy that answered the handshake without ALPN got the client's certificate, and the client
advised an upgrade.

**Cause:** After the refusal, the last flight was sent as if it were an alert.

**Fix:** The stream discards that flight. A listener that selects no protocol is `wrong_peer`, since no
Larkspur program does that.

**Tests:** `test_account_key_reaches_only_the_ledger.py` in `tests/faults`;
`PlainPeerTest.AServerWithoutProtocolGetsNoCertificate`.
