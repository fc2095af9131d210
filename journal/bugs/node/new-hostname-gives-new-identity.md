# A node without its disk registered anew under a new host name

**Found by:** a review of the project's records (a model).

**Symptom:** With a standing `--invite`, a recreated container became a new node, below the mount point of its
disk.

**Cause:** The installation id included the host name.

**Fix:** Its first half now omits the host name. A start that would register must differ in both halves from
the invitation's other nodes; `init` only in the second, which still matches the ids of earlier releases.

**Cost:** One added wire field. Machines that share a token, a machine id and a path register with `init`, or
get a token each.

**Tests:** `test_new_hostname_gives_no_new_identity.py` in `tests/faults`.

Dropping the host name altogether would refuse the second of several containers that follow the guide, since
the image has no machine id.

**With a new machine id too,** the node still registered anew. The id now has a third part, a hash of the payout account, the path, the `listen` setting and the IP address that the ledger sees,
which a start must not repeat either. The path alone was rejected: it would refuse every second machine that shares a token and follows the example of `--help`.
Machines behind one public address that share a token, an account, a path and `listen` must now use `init`. A node that changes its machine id and its address at once equals a new machine in
all that the ledger can see; the `node_id` setting, which `init` writes, covers that.
