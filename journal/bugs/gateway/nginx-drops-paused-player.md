# The shipped nginx configuration cut off a pause of one minute

**Found by** an independent tester (a model), connectors.

**Symptom.** A clip or an archive ended short after a pause of 75 s.

**Cause.** nginx's default timeouts are 60 s, and its limit on a request line is 8 KiB.

**Fix.** `send_timeout`, `proxy_read_timeout` and the header buffers have the gateway's own limits.

**Cost.** An installed copy of the configuration must be replaced.

**Tests.** `tests/faults/connectors/test_nginx_keeps_paused_player.py`.
