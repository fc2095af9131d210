# A gateway gave names to the users of its owner's proxy or tunnel

**Found by:** a review, and an independent tester (a model), clients.

**Symptom:** Requests with only `X-Real-IP` or `X-Forwarded-Host`, and those through a plain tunnel, read every project by name.

**Cause:** The check knew four headers, and ignored the port in `Host`.

**Fix:** Names need `--names` for any header with `forwarded` or ending in `-ip`, and for another port than the gateway's.

**Cost:** The owner's own tunnel from another port needs `--names`.

**Tests:** `test_gateway_reveals_no_link_and_shares_no_name_by_default`.

**Remains:** A tunnel's user who sends the gateway's own port, or none, is the same to it as a local player. Only a secret in each address
would tell them apart, and that would end the documented addresses by name.
No look at the peer helps: the tunnel is a process of the same user and sends the same bytes. `ssh -R` has no listening socket, and in the test one process is both the tunnel and a local player.
The expected failure is `tests/faults/connectors/test_tunnel_gets_no_names.py`.

**Undone attempt:** For half an hour, the gateway served names only with a new option. That passed the test, but broke the documented default, editors' saved addresses and the tests of stored data of 0.4.0,
and whoever passed the option had the same hole.

**Final fix:** Release 0.5.0 makes the safe behavior the default after all: without an option, a gateway does not open the account. `--local-names` is the earlier default, and its documentation says that a tunnel passes it.
