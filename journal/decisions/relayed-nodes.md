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
| The failure domain | signed by witnesses; checked at each dial-back | The check; see [below](#a-false-subnet). |
| A carrier's pool across subnets | refuse the node; widen its domain to the /16 | Widen it. One real change of address inside a /16 looks the same, and widens it for an hour. |

## What failed

- **Faults that wipe the disk of a node behind stateful NAT.** In networks of 20 nodes the new process passed
  its self-check, because the NAT still admitted every node. It was taken for a limit that no witness can detect.
  That was wrong: [witnesses and siblings know what the node has lost](routing-self-check.md#a-lost-disk-behind-a-nat-that-remembers).
- **One dial-back for each request.** At round trips of 1.2 s the caller's hedges caused three, each new connection
  closed the one before with a probe in flight, and `slow-nodes-fail` had 557 false evictions.
- **Reading every failed connection as a refusal.** A witness that evicted a restarted node aborted its own
  dial and reported a firewall. The node then skipped the test for stateful NAT, and later passed as dialable.
- **Checking that a witness is uncontacted only when its dial is requested.** A relayed node dials its whole
  section while its next round runs, and the witness's repeated SYN then passed the NAT. In `mass-join` 2 of 22 such nodes went
  direct. A nonce now counts only from an address that the node has not called during the round.
- **Testing with full dialable nodes,** to force chunks onto relayed ones. A node without positions is in
  no table, so lookups had no hop. The test gives them a 64th of the weight instead.

## Their share after a mass join

In `mass-join` relayed nodes stored 87% of the bytes of dialable ones. The first guess, that the mean mixed founders with joiners, was wrong: among the joiners alone it
is 78%. But a relayed joiner holds 18.8 chunks as a member, and a dialable one 19.3. With standbys both should have about 27, and they have 31.5 and 39.6.
So the difference is in surplus copies, which dialable joiners have more of: they are reachable sooner, while fewer nodes share the chunks. The median start takes 47 s against 43 s.
The report now has `member_copy_ratio` beside the bytes. This is one run.

## A false subnet

A relayed node's address is never dialled, so it could name any subnet: a victim's, to take that node's ranks, or many for the nodes of one
machine. Ranking is a function of the signed records, so parties differ only if they accept different records.

| Party | Where it gets a relayed node's record | Could a liar change its ranking? |
|---|---|---|
| A dialable sibling | its own dial-back, whose source it compares with the record | No. |
| A client | lookups, which ask only dialable nodes | Not by lying alone: no honest responder lists it. Colluding responders can falsify a lookup with any record. |
| A relayed sibling | a signed answer through a relay | **Yes.** `FalseSubnetIsInNoTable…` failed: relayed siblings admitted it. |
| The ledger | lookups, but the census preferred the record in the node's own answer | **Yes**, by reading, and for dialable liars too. That moved the limit of ranks from which quotes count. |

Signatures of witnesses in the record would close both for a lone liar. But the liar chooses its witnesses, and whoever gains from false subnets runs
several nodes. Three signatures with certificates would also double the record, and add six verifications to its two. So the verifier chooses instead:
a relayed node asks its own relays, and then two fixed siblings, whether they have admitted the candidate in that subnet. That is one call on an
open connection per new relayed sibling, and no dial. An accomplice misleads only the relayed nodes that ask it. The census keeps the listed
record if the failure domains differ.

What remains: a node may always claim its /16 as a carrier's pool, so one /24 can hold two ranks, which is less than a majority.

## Saturated cores

`shared-core-storm --nodes 500` loads its slowest cores to 63% without relayed nodes. With them each core has half as many members
again, the storm saturates it, all relayed nodes lose their relays, and the network does not recover. [overload.md](overload.md) has the cause and the fix.

| Change, simulated | Minutes until 20 nodes are `unreachable` |
|---|---|
| None | 1 |
| Kept: renewals, bucket probes and two of the four rings use open connections, and a slow relay stays for 100 s | 4 |
| Not kept: no hedges; fewer concurrent probes; slower gossip | 4 to 6 |
| Not kept, for lack of a test of its effect on detection: overload after 2 late dials triples all intervals and allows 3 probes | over 7, where the run was stopped |

The first row also had half as many uploads again.
