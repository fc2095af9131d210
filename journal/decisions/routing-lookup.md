# When a lookup may stop

## Problem

Textbook Kademlia stops when the k nearest nodes have all answered: seven or more TLS handshakes per
chunk, and one black-holed node costs a timeout. Stopping at the first near reply costs one query,
but one liar then decides the group.

## Decision

A responder says whether its table covers the whole group. Two such replies must agree; a
disagreement is settled by a direct query and a third reply. A client whose cache was right in most
recent lookups accepts one reply that confirms the cache, because a liar can then hide only what the
cache lacks.

Simulated, 1,200 nodes of which 800 are dialable, 1,000 lookups each, all exact:

| Variant | Queries, warm client |
|---|---|
| Always two replies | 2.00 |
| One reply if it confirms a trusted cache | 1.03 |

## What failed

- **Dropping a node that failed the asker unless two voters list it.** A client that had been
  offline remembered all nodes as failed, heard them listed by one bootstrap node, and returned a
  ranking without them: 0 of 20 lookups exact. Now a failed node is dropped only if more voters omit
  it than list it, and earlier failures are retried when no voter is found.
- **Tallying all replies when none is authoritative.** It was meant for dead nodes, but founders with
  empty tables then refuted each other, and every lookup returned only the asker. Networks that
  started in one instant stayed split. It also made cold lookups dispute far from the target, and
  raised their queries from 4.2 to 4.9. Only authoritative replies now refute a live node or start a
  dispute.
- **Returning the best known ranking when nobody was left to ask.** With a busy neighborhood that
  ranking can lack nearer nodes. The lookup now retries until its deadline and reports `overloaded`.
- **A revoked node vouched for itself** to a warm client that asked it alone. It now withdraws when
  it learns of the revocation; a modified one is refuted when the client next asks a neighbor.

## Not tried

Remembering which ranges two nodes have confirmed, instead of one trust estimate. A large file has
80,000 addresses among 320,000 positions, so nearly every lookup would be in a new range.

## Independent responders

With sections, the client asked the nearest cached nodes, and an upload skipped even that if their quotes agreed. A cache with only five colluders of a
section thus confirmed itself. In `CollusionTest` the old client paid them. Once the ledger had its census it refused their quotes, which hid
the fault from the test's first version.

| Option | Result |
|---|---|
| A lookup beside each chunk's quotes | Not built. By calculation, 128 responders do not stay among 256 connections, which adds 0.3 dials per chunk. |
| Random cached members | A cache of five has no others. **Kept for a cache of 40 or more**, twice what an attacker can keep in a section. |
| Members that another section or a bootstrap node names | **Kept for smaller caches.** It costs such a client one hop in its first lookup of a section. |
| Two responders list the section in the background, and a guess must contain their group | **Kept.** Until the lists arrive, chunks use lookups over the same connections. |

The single reply for a trusted cache is gone, so a warm lookup takes two queries again, in one round trip.
