# Warnings and defaults

## The problem

A program can print a warning, return a wrong result and exit with status 0. A script or a tired user sees only the status.
Before 0.2.0, an independent reading covered every logged warning, every option, setting and network
parameter, and the systemd units. Each got one question: can the default give a wrong result, lose data or leak it?

## Faults

Each was reproduced on the earlier programs.

| Warning | What it hid | Options | Choice |
|---|---|---|---|
| "uploads from other computers may be missing" | After 5 s without the ledger, `get Film` fetched the project without its newest cards, `share` gave out the old link, and `verify --all` and `repair --all` passed on an outdated list. | Wait for the ledger; or work from the home's copy and then exit with 75 | Wait, and fail with `ledger_unavailable`. The second way still prints a wrong link and leaves an incomplete directory. The price is that a name needs the ledger. A link does not, and `ls` lists those. `ls` and `find` keep the warning: they only show the copy, and say so in `is_synchronized`. |
| "uploads may be missing: 1 record of the catalog cannot be read" | `verify --all` passed although an upload had vanished from the list. | Fail for every unreadable record; or only for one that nobody supplies | The second. A record that does not decrypt may come from the holder of a replaced key, and must not fail the check forever. |
| "The directory 'B' is empty." | SAFE TO ERASE for a source with an unmounted card, unless another card was mounted beside it. | Deny for every empty directory; for all but cameras' known names; or for what the system designates | The third: a target in `/etc/fstab`, one or two levels below `/media`, `/mnt` or `/run/media` unless a drive is mounted above it, and an entry of `/Volumes`. Cameras and editing programs create empty directories of any name, and a verdict that usually needs `--exclude` teaches users to exclude. |

One case remains: an empty directory elsewhere, on which a user mounts a card by hand. Nothing on the computer distinguishes it
from a camera's empty directory. The output names it if it is directly below the source, and the verdict counts files and bytes.

## What stays

| Warning or default | Why it is right |
|---|---|
| A node's `payout_account` differs from the registered one | Only the administrator may redirect earnings, and `init` refuses the difference. A node that refused to start would go offline after `set-payout-account`. |
| A `state/` file has a wrong checksum, or cannot be written | None holds a chunk or the identity. Refusing would take good copies offline. |
| The disk is smaller than `capacity`; the uplink cannot be measured | Both cost only speed or earnings. |
| An unknown network parameter is ignored | The handshake compares those that decide what counts as saved. |
| A chunk was rebuilt but not stored again | The read is right, and `verify` fails until `repair` has run. |
| A drive keeps no times, modes or links, or forbids a name | The content is whole, and `--json` has `warnings` and `renamed`. |
| An MHL generation omits a name with control characters | XML 1.0 cannot express it. The file was checked against the manifest. |
| `put` without `--verify` only warns of an empty mount point or an external link | It claims nothing about erasing, and lists both in `skipped`. |
| A verdict was not published | It is a note in `ls`, and nothing depends on it. |
| No `--max-price` or `--max-total` | The network's ceiling and the prepaid balance bound the cost. |
| A bare amount counts the smallest unit | As in 0.1.0. A mistake spends or credits too little. |
| Dashboard and gateway have no password | Both listen on loopback and check `Host`. The gateway resolves no catalog names, and sends no referrer. |
| `port_mapping = auto` | It opens only the node's own port, which the volunteer runs the node to offer. |
| The packages keep data on purge | It may be the last copy. The node's unit waits for its disk's mount, and both units keep their directories private. |
