# Teams

The only way to share a project was to share the recovery kit. Three requirements conflict: two members who save one card pay once, so content keys are shared for ever; a removed member reads nothing later;
and the ledger, which alone knows the members, cannot read the catalog.

## Who vouches for a record

| Option | Result |
|---|---|
| Members sign their records. This was the plan | A signature shows the author, but not the role at that time. A demoted owner signs a record with an old revision, and no reader can tell. Not built |
| The ledger stores the role beside the record | Lost when records return from nodes or homes after a restore, which is when a writer would submit a forged one. Not built |
| The ledger signs a permit, and the client then appends | An owner can collect permits before a demotion. Not built |
| **The ledger signs in the transaction that appends** | Chosen. A record proves its own order and role, so any member, a reader too, may restore it. About 90 bytes more |

The entry's own revision is ignored, since a writer could choose 2^64 - 1 and so override every later record.

## A manifest that cannot be read

A reader must compare a writer's root with its predecessor, and the writer decides whether that root is on the nodes.

| Option | Result |
|---|---|
| Accept it unread | The writer hides every card |
| Fail until an owner discards the record | Built first. Never stale, but one record stops a production, and a discard in a real outage dropped an honest card |
| Skip it with a warning, and let the earlier record win later | The writer withholds the root, lets others add to the old version, and then stores it. Their cards become a fork |
| The same, but the later record wins | A writer skips an honest version on purpose. Once both are readable, the two attacks have the same records, so no rule of the replay separates them |
| Merge the two heads in each reader | The merged tree has no link on the network, so `share`, pins and the gateway would need a second kind of project. Not built |
| Receipts in the record, checked by the ledger | A comparison also reads blocks of earlier versions, which a writer can have withheld in a directory of its own. The record would need receipts for hundreds of chunks, on every honest commit. Not built |
| **The ledger attests an absence, on demand** | Chosen. It costs nothing until a manifest is missing. The ledger cannot tell whether the chunk matters, but every reader can |

The first idea for the ledger's check was its audit, which asks the present group. Twenty minutes into an outage that group is new and honestly has no copy, so it would detach an honest version.
It now needs a majority of the group as it was when the record was appended, which the census remembers. A review showed that it does not always: after a restart without the peer cache, or 72 hours,
the offline holders were forgotten, and an honest version was detached. So a denial counts only from a node that this process has seen online since before the record. Attesting only unpaid chunks would need no
nodes, but costs the writer just two payments to evade. Ignoring a minority's claims would defeat a writer's own node too, but nodes that return in the
morning can be a majority without the chunk. A failing name is the smaller harm.

Two further attacks appeared while writing it. A withheld root with a forged mirror was *invalid* in homes that looked early and valid in those that looked late, which forked the project; any failed fetch now leaves a
negative result undecided. And a series of withheld records cost 40 s each, one after the other, until the deferred ones were compared as well.

Reading the first comparison as an attacker found three more ways to hide a card: a wrong `first_name` in an index, which only lookups use; the same pieces without their parity; and a second upload with
the project's name, which makes it ambiguous. Limits on an entry's numbers were first refusals, which let one writer park a project just below a limit. They are clamps now.

## A writer's claims about files

`put --update` compared keys, which are hashes, so a writer could name other bytes under the right key. Comparing the address too is not enough: the right address needs no stored chunk. Saving every file again is
safe, but packs and parity differ between updates, so each would pay again. The audit sends and pays nothing for an honest file, and its result is kept by a keyed hash of the stored spans, because a 64-bit hash
that a writer can compute has collisions. The shortcut for equal slices also ignored an entry's height, with which the right chunks make an unreadable file.

## The catalog's quota

One writer could fill the team's quota. A removal already worked beyond it, but nobody could add until the next deposit. An equal share for each member would waste most of it, so a member's share follows its spending.
Variants were a second way, open to readers too: any member may add seven for each record. Charging the caller would stop the home that restores them after a lost log, and charging the author lets one member use
another's share, so they are free.

## To which key the secrets are sealed

Sealing to a member's current key needs the ledger's word for that key, since a rotation has no signature of the old one. The ledger could then invent a rotation and read all footage. An account's id is its first public key, so sealing
to that trusts nobody, and needs no work at a rotation. What remains is that a thief of an old kit can open a new box if the ledger or a member hands it over.

The ledger let only accounts with a past balance rotate their key, so a freelancer without one could not lock a thief out of the team. The simulated week had funded that member to get past the refusal, which
hid the bug. Membership of a funded team now suffices.

## Rows or one value

Rows for members would survive a restore through the log, but not the loss of the log, where a removed owner would return. One signed roster can come back from any home, and its version in the records' proofs tells
the ledger to wait for it. `TeamRestoreTest` runs both cases with the removed owner as the first caller.

## Payment tags

Scoping a tag as SHA-256(team, tag) does nothing: a former member computes that value and binds it from a personal account, whose tags must stay unscoped for earlier payments. The scope is therefore keyed by the ledger's secret.
That still let a writer bind the tags of a card before a removal, after which nobody could save it. Clients now drop a tag that is bound to other content.

## Statements

| Option | Result |
|---|---|
| Sum the `cost` of catalog entries | Misses unfinished uploads, and trusts writers |
| A table of sums by upload and hour | A second set of books, which a restore from the nodes makes disagree |
| Register an upload before paying | One more round trip and permanent log entry for each upload |
| **A label in the payment, named by the journal entry** | Chosen. 17 bytes for each journal entry, and a ledger of 0.3.0 ignores it |

## Cost

Ten nodes on one loaded machine, a project to which a writer has added 1,000 cards, single runs:

| | Own account | Team |
|---|---|---|
| Adding the first 25 cards; the last 25 | 5.4 s; 5.3 s | 5.7 s; 7.3 s |
| A new home's first command | 3.0 s | 3.9 s |
| `ls` afterwards | 0.08 s | 0.22 s |

That `ls` still verified every record's signature; a home now does so once. Each change replays all records, which a team with tens of thousands would need to make incremental.

With 100 members, the slowest command is still a new home's first one, at about 4 ms for each record. Its profile is flat. By the table above, three quarters of it is what any new home does: it stores each record on the nodes again.
A home could trust that earlier ones have, or store a part in each command, but `verify --all` reports that the nodes have every record. It is paid once, so it stays.
