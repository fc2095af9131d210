# Reaching nodes behind NAT

## Problem

A third of the volunteers cannot be dialled. They must hold chunks without bringing back the first failure
of such networks: a peer that connected once, cannot be reached now, and is still listed.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The path | hole punching; a tunnel through a relay; a dial-back | A dial-back, with requests in both directions of its connection. Hole punching fails behind symmetric NAT, so it needs the relay anyway. |
| Both sides behind NAT | TLS inside a tunnel; signed calls | Signed calls with a digest of the payload, which clients already used. |
| Whether a relay works | its connection is open; a call to oneself through it | The call. It also finds a relay that accepts a reservation and drops the traffic. |
| The failure domain | signed by witnesses; checked at each dial-back | The check. Any two accomplices could sign, but every dialable sibling dials anyway. |
| A carrier's pool across subnets | refuse the node; widen its domain to the /16 | Widen it. One real change of address inside a /16 looks the same, and widens it for an hour. |

## What failed

- **Faults that wipe the disk of a node behind stateful NAT.** In networks of 20 nodes the new process passed
  its self-check, because the NAT still admitted every node. No witness can detect that, so it is a documented limit.
  In `crashes` it happened with 255 nodes too, because one pass of six attempts sufficed. Witnesses now report their own recent contacts.
- **One dial-back for each request.** At round trips of 1.2 s the caller's hedges caused three, each new connection
  closed the one before with a probe in flight, and `slow-nodes-fail` had 557 false evictions.
- **Reading every failed connection as a refusal.** A witness that evicted a restarted node aborted its own
  dial and reported a firewall. The node then skipped the test for stateful NAT, and later passed as dialable.
- **Checking that a witness is uncontacted only when its dial is requested.** A relayed node dials its whole
  section while its next round runs, and the witness's repeated SYN then passed the NAT. In `mass-join` 2 of 22 such nodes went
  direct. A nonce now counts only from an address that the node has not called during the round.
- **Testing with full dialable nodes,** to force chunks onto relayed ones. A node without positions is in
  no table, so lookups had no hop. The test gives them a 64th of the weight instead.

## Saturated cores

`shared-core-storm --nodes 500` loads its slowest cores to 63% without relayed nodes. With them each core has half as many members
again, the storm saturates it, all relayed nodes lose their relays, and the network does not recover. This is unsolved.

| Change, simulated | Minutes until 20 nodes are `unreachable` |
|---|---|
| None | 1 |
| Kept: renewals, bucket probes and two of the four rings use open connections, and a slow relay stays for 100 s | 4 |
| Not kept: no hedges; fewer concurrent probes; slower gossip | 4 to 6 |
| Not kept, for lack of a test of its effect on detection: overload after 2 late dials triples all intervals and allows 3 probes | over 7, where the run was stopped |

The first row also had half as many uploads again.
