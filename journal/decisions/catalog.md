# The catalog

## The problem

In release 0.1.0 the catalog was a table at the ledger with a copy in the home, and each entry was written once.

- After a ledger restore and the loss of the home, the recovery kit listed no upload since the backup. `reconcile`
  recovered their payments, but the only copies of their links were gone.
- One damaged value passed `verify`, which looked only at the keys, and then made `init` and `ls` fail.
- Every command fetched all entries, 48 to a page: 209 round trips for 10,000 uploads, against a timeout of 5 s.
- No entry could change, so there was no renaming, no project and no verdict.

## Where the third copy goes

Only the last option was built; the others were rejected on paper.

| Option | Against it |
|---|---|
| A paid chunk for each record, found by its payment tag | A rename or a repeated `put` would cost money, and a wallet's debit would no longer be the sum of a link's receipts. |
| The link sealed into the proof of the root chunk | The root is paid before the upload is saved, and its link depends on the variants of two chunks. It carries no name, project or rotation. |
| Mutable values on nodes | A second replication protocol. |
| **A chunk under a proof of price 0** | Nodes store up to 2 KiB unpaid, within the account's existing quota, and audits do not sample it. The checker had to learn that. |

Nodes did not change. The ledger never fetches a record: `reconcile` recovers only its address and owner from the
proof, and the client fetches the value. A damaged value takes the same path, since the address is its hash.

The cost is one small store after the last chunk of each `put`, in series. It cannot start earlier, because a listed
link must be saved. It was not measured alone on shaped links. Renames and verdicts go to nodes only with the next
`put` or verification of their upload: losing one loses no link.

## Order

The ledger's log gives a cursor and compare-and-swap, but the catalog's state depends only on the set of records.
So a restore, which reorders and forks the log, needs no merge: homes send what is missing.

- **Entries by upload id, last writer wins** was the first design. If a project forks during a restore, it hides one
  branch's cards. Entries are therefore keyed by link, and a fork lists both branches.
- **Comparing the record at the cursor** does not detect a restore if the same record lands at the same sequence.
  The cursor has a hash chain.
- **Merging concurrent `--into` without compare-and-swap** cannot give two different cards named "Untitled" stable
  paths. With it, the loser stores the directories again, for two more chunks.

The first version asked the nodes for an absent record in every command. One damaged verdict, which no node has,
then cost each command 8 s. A failed fetch is now repeated at most every 10 minutes.

## Rotation

Moving the balance to a new account would have changed the id that bank orders, payouts and sealed proofs name, and
a restore would have stranded the money. The id stays, and only the credential changes.

Encrypting the catalog again would cost 10,000 stores and hide nothing that the thief has not seen. One record holds
the previous key instead, and its proof tells a restored ledger the new credential. A rotation ignores a freeze and
the quota, or a thief could prevent it.

The first version had four gaps, each of which needs two events:

| Events | Result | Rejected | Chosen |
|---|---|---|---|
| A rotation reaches no node and is repeated; a restore | The repeat was a further rotation, and the missing record hid all uploads under the key before it. | All earlier keys in each record: 3 KiB after 100 rotations. | The home changes its secret last, so the repeat is the same rotation. |
| Two rotations; `init` with the older kit | It overwrote the only valid kit. | Asking the ledger first, which may be down. | The secret's first byte counts rotations. |
| A restore; the thief rotates before `reconcile` | Both keys had the newest generation. | Letting recovered rotations win, which needs an order of forks. | No rotation until `reconcile`. |
| Free accounts; 100 rotations each | Unbounded free chunks. | A rotation without a proof, which a restore would lose. | Only an account that was credited rotates. |

## Speed

The cursor alone takes `ls` from 209 requests to one. A column of decrypted entries was planned and proved needless:
all of `ls` takes 0.26 s of CPU for 10,000 uploads. `find` keeps one row of case-folded names per link, which takes
it from 3.1 s to 0.36 s of CPU for 200,000 files; that scan is linear. The figures are in
[the results](../measurements/results-0.3.0.md#the-catalog-and-cards).

## Cost

`cost` was the sum of an upload's prices, so uploads that share chunks added up to more than was paid: 2,400 against
1,200 in the test. Counting only the charges that a run saw misses a payment whose answer Ctrl-C cut off. So a chunk
also counts if it was paid, unknown to the home, and still had to be sent.
