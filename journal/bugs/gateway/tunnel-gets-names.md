# A gateway gave names to the users of its owner's proxy or tunnel

**Found by:** a review, and an independent tester (a model), clients.

**Symptom:** Requests with only `X-Real-IP` or `X-Forwarded-Host`, and those through a plain tunnel, read every project by name.

**Cause:** The check knew four headers, and ignored the port in `Host`.

**Fix:** Names need `--names` for any header with `forwarded` or ending in `-ip`, and for another port than the gateway's.

**Cost:** The owner's own tunnel from another port needs `--names`.

**Tests:** `test_gateway_reveals_no_link_and_shares_no_name_by_default`.

**Second fix:** A tunnel's user who sends the gateway's own port, as after `ssh -R 8080:localhost:8080`, is the same to it as a local player. So the default is now to serve no names, as on macOS and
Windows, and `--local-names` gives the earlier behavior. That breaks saved addresses until the option is passed; the refusal names it. A secret in each address would have broken them for good.
The test is `tests/faults/connectors/test_tunnel_gets_no_names.py`.
