# Faulty access networks

An upload runs unattended for hours, behind whatever a home or hotel has. Each fault below was reproduced
with release 0.1.0 by the test that now guards it.

## A path that drops full-size packets

With a filter that drops packets above 1,420 bytes, nothing was saved. Linux probes for such a black hole
only with `tcp_mtu_probing`, which is off and needs root.

| Option | Verdict |
|---|---|
| Detect a stall, then dial with a smaller segment size | A download's black hole looks exactly like a paused node, and each first attempt would wait for a timeout. Not built. |
| Always 1,280-byte packets | Safe on every path; payload share 95.9% instead of 96.5%, by calculation. |
| Always 1,400-byte packets | Fits PPPoE, WireGuard and IPsec; 96.3%. Chosen. |

The dialler announces the limit in its SYN, so it covers both directions and needs nothing of the node. A
loss-based flow's rate is proportional to its segment size, so one such flow is 7% slower, by calculation;
the number of flows is not fixed. Routes with an MTU above 1,500 are exempt, because on loopback the
limit would multiply the packets by 47.

## A blocked stderr

Ctrl-S blocked the event loop inside a progress line. `O_NONBLOCK` is no remedy: it belongs to the open
terminal, which the shell shares. spdlog's asynchronous logger would cover logs but not progress, and joins
its thread at exit. One queue and one detached thread now serve both. At exit the process waits for a blocked
stderr only if it has an error to print that the user cannot learn otherwise.

## A name server that is down

The ledger's name was resolved for each request: 14 queries for a 4 MiB upload, each of which costs 5 s
if the first name server is down. A plain cache would still stall once per expiry, so an answer is renewed
in the background. An old answer outlives a failed lookup, which is safe because peers prove their keys.

## Few descriptors

Connections took every descriptor, and the next open of the source failed after the payment. The connection
limits now follow the process's limit. The first three versions of the test passed on the old code: a
single clip is read before the connections peak. It needs small files that are opened afterwards.

## Naming the cause

The error of one call cannot tell a dead link from a firewall or a stopped ledger: all are timeouts. The
evidence is in the pattern over several hosts and ports, so one check, which `doctor` shares, runs when a
command stalls. Systems usually detect a portal by fetching a vendor's URL. That would tell a third party
about each stall, so the check contacts only the hosts of the network file. It therefore cannot tell a
dead link from a firewall if those hosts drop ports 80 and 443 themselves, and then names both.

## Proxies

The handshake is a state machine without I/O that runs before TLS, on the same socket. The transport
addresses peers by IP, but a network with only a proxy often has no DNS. Changing `Destination` to carry
names would have touched every caller; instead a name gets a placeholder in the discard prefix `100::/64`,
as Tor's and proxychains' resolvers do with other ranges.
