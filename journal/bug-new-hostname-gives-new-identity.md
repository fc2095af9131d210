# A node without its disk registered anew under a new host name

**Found by:** a review of the project's records (a model).

**Symptom:** With a standing `--invite`, a recreated container became a new node, below the mount point of its
disk.

**Cause:** The installation id included the host name.

**Fix:** Its first half now omits the host name. A start that would register must differ in both halves from
the invitation's other nodes; `init` only in the second, which still matches the ids of earlier releases.

**Cost:** One added wire field. Machines that share a token, a machine id and a path register with `init`, or
get a token each.

**Tests:** `test_new_hostname_gives_new_identity.py` in `tests/faults`.

Dropping the host name altogether would refuse the second of several containers that follow the guide, since
the image has no machine id. A container that also gets a new machine id cannot be told from a new machine:
the `node_id` setting, which `init` writes, covers that.
