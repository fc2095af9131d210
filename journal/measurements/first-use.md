# First use from the packages

## Problem

Every test ran the programs from the build tree, as one user, mostly through `larkspur devnet`. A
real network starts differently: from packages, under systemd, one node at a time, with three
different users. The ledger's package and unit had never been started.

## Method

A minimal Debian 12 root was booted with `systemd-nspawn --private-network`. The packages of a fresh
clone were installed with apt, and three users followed the guides. Nine nodes ran on loopback
addresses in different /24s, with the public failure domains. After the fixes, a second root repeated
this from the README with seven nodes. All numbers are from one shared, loaded machine.

## Faults and choices

| Seen | Why the tests missed it | Choice |
|---|---|---|
| The first two nodes each sent 100 MB in the 12 s that they wait for a witness. | They start three or more founders at once. | A caller shortens the wait between self-checks by at most 10 times. The same test now sends under 2 MiB. |
| A `put` that was stopped for 330 s failed as soon as it continued. | A real suspend stops the monotonic clock, but SIGSTOP does not. | The retry clock is read every 2 s, and counts at most 4 s per gap. |
| One node with a 1 MiB/s limit left 14 of 88 chunks short of a member after 60 s, so `put --verify` said NOT SAFE. It would have done so with any `--retry-for`. | Test nodes are all fast. | `--retry-for` extends that wait. With a node at 600 KiB/s, the same card was safe after 122 s. |
| After one `sudo larkspur-ledger payout`, the service's user could record payouts but not export them. | Tests run as one user. | Commands that write into the directory refuse root, as PostgreSQL does. Dropping privileges instead would hide why root cannot read its own backup. |
| Without sudo, `status` called a running node stopped when port 7380 was taken. | The same. | It says that it cannot tell. |
| Recovery needed the network file to be cut out of the recovery kit by hand. | Tests had the file. | `init` reads it from the kit. |

## Wrong guesses

- The founders' loop looked endless, as if two nodes could never pass the check. It ends after 12 s.
- The first regression test for it was simulated, and failed without the fix, but only because it
  also counted the 150 KB of the join. Limited to the wait, it passed without the fix: the simulated
  founders do not enter the loop. The test now uses real processes.

## Release 0.4.0

Seven Debian 12 containers of `systemd-nspawn`, each in its own /24 behind one router, were a ledger, five volunteers and a filmmaker. A user with `sudo` ran each command of the
quick starts as written, with the packages of a fresh clone at `055090bb`. A card of 40 MiB was safe to erase, and `get` and the gateway returned it. `check_services.sh` passed too.

| Seen | Choice |
|---|---|
| The first node's `larkspur-node-setup` ends with status 75, since no other node can dial it | the quick start says so |
| After the first upload of a two-minute-old network, `status` advised 65.7 TiB more within a day | left: it extrapolates the only rate that it has seen |

The system tests of 0.3.0, as programs that follow its documents, ran against `721e5631`: 17 files, with 203 tests. Nine failed. Five need the ledger without its log replicas,
two assume 1,024 slots or protocol 2 on a new network, and the changelog has both changes. One writes to the ledger's tables. In the last, at a load average of over 200,
a resumed `put` sent 1.3 times its bytes; at `055090bb` it passed. Of the 58 commands' options, only `deposit --accept` is gone.
