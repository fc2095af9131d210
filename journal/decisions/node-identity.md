# Never a new identity by accident

A node's chunks and earnings belong to its id. The common accident is an external disk that is not
mounted yet: the data directory is missing or empty, the invitation is still in the configuration,
and the node registers again and fills the system disk. From the directory alone, that is
indistinguishable from a first start. This decision rests on the cases below, not on measurements.

| Option | Result |
|---|---|
| Create an identity only with an invitation | Necessary, but people leave the invitation in the file |
| Single-use invitations | The ledger refuses, but administrators also issue multi-use ones |
| A separate command that creates identities, and a daemon that never does | Safe, but scripts start a new node with one command line |
| The daemon writes a marker beside its configuration | A hardened service cannot write to /etc |
| **`init` writes the configuration with `node_id` and without the invitation** | Also refuses the directory of another node of the same network |

That left one case open: a script that always passes `--invite`, with a token that has uses left. At
first it got only a warning. The node has nothing left to tell it apart from a first start, but the
ledger has: a registration now carries a hash of the machine id, host name and data directory, and
an invitation registers one node per hash. A marker in the user's home was the alternative, and
fails for services without one. A deliberate new identity takes a new invitation, so no flag is
needed that could stay in a script. A container that gets a new host name at each start, and a
registration that a ledger restore forgot, are not recognized.

The key is saved before the ledger is called, and registration is idempotent for a key. The other
order loses a single-use invitation if the node crashes after the ledger's commit. Key, network id
and certificate share one file, so that a backup cannot hold half of an identity. The lock is taken
on the directory itself, so that a refused start leaves no file in a directory that is not its own.

## Instructing a running node

The status server has no password, and any web page can send requests to loopback, so it accepts no
commands. A signal needs a process id, which can be stale, and is lost in a restart. `leave` instead
writes the file `intent`, which the node reads every 2 s. The directory's permissions are the
authorization. The file holds `leave` or `stay`: if its mere presence meant leaving, a cancellation
just before a crash would never reach the node's own persisted state.
