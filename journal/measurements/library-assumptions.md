# What the code assumes of its libraries

The tests run on ext4, against one well-behaved database and with polite HTTP clients, so they
cannot show an assumption that only holds there. A reader that had written none of the code listed
the assumptions and compared them with the documentation of Debian 12's versions: OpenSSL 3.0.22,
SQLite 3.40.1, PostgreSQL 15.20, Patroni 3.0.2, miniupnpc 2.2.4, libnatpmp 20150609 and man-pages
6.03. The RFCs and the kernel's source were read in excerpts. "Seen" means that the fault was
reproduced on the old programs.

## File systems

| Assumption | Source | Verdict |
|---|---|---|
| `syncfs` equals `fsync` of every file | syncfs(2) says so, but `fs/fuse` sends it only to virtiofs, and FAT flushes the drive in `fat_file_fsync` | **Wrong**, seen on FUSE. `get` uses it only on ext4, XFS, Btrfs, tmpfs and overlayfs, and elsewhere syncs each file and directory. |
| A successful `write` needs no check of `close` | close(2) | **Wrong**, seen: `get` succeeded on a driver that reports lost writes at `close`. |
| `futimens` can set the modification time alone | utimensat(2); `flag_utime_omit_ok` of libfuse 2 | **Wrong**, seen with exfat-fuse: every time was lost without an error, so no tree could resume. Both times are now set. |
| A name that `stat` finds is that name | - | **Wrong**, seen: a resumed `get` on exFAT succeeded with one of `A.mov` and `a.mov`. |
| A partial file that reads back right will be on the disk after the next sync | fsync(2): a write-back error is reported once | **Wrong.** A resumed `get` drops the cached pages before it compares. No test: it needs a failing block device. |
| A failed sync cannot be repeated | fsync(2) | Holds: the segment is never written again, and recovery drops the cache. |
| `fdatasync` covers an append's size; `O_DIRECT` alone does not | fsync(2), open(2) | Holds. |
| A new or renamed name needs a sync of its directory | fsync(2) | Holds. One gap is accepted: a process that is killed between `mkdir` and that sync leaves the next one a directory that it does not sync. |
| `fcntl` can set `O_DIRECT` later | fcntl(2) | Holds. |
| `sync_file_range` only starts the write-back | sync_file_range(2) | Holds: nothing relies on it for durability. |
| `POSIX_FADV_DONTNEED` keeps dirty pages | posix_fadvise(2) | Holds: `verify --source` writes them first. |
| A punched range reads as zeros, also in a partial block | fallocate(2) | Holds; support is probed at the start. |
| `SEEK_DATA` never skips data, but may report a hole as data | lseek(2) | Holds: at worst an empty segment stays. |
| `RENAME_NOREPLACE` may be unsupported; NFS locks only a writable file | rename(2), flock(2) | Both are handled. |

The time fault was not found by reading. The test for names that differ in case failed for a reason
that I did not expect, and it had also been hiding the fault that the test was written for.

Three ways to recognize a finished file on such a disk:

| Option | Why not, or why |
|---|---|
| Remember the inode numbers of this run | FAT and many FUSE drivers do not keep them. |
| Compare the content with the manifest | Rereads all finished files and downloads their packs again, and misses directories that merge. |
| **List the directory once, and accept only exact names** | Needs no knowledge of the disk's rules, so it covers Unicode normalization too. A disk that rewrites names gets `already_exists` on a resume, which is safe. |

`get` of 2,000 files of 50 kB from seven local nodes, alternating runs, at a load average near 170:

| Output disk | Before, s | After, s |
|---|---|---|
| ext4 | 0.93, 0.54, 0.57 | 0.39, 0.52, 0.48 |
| exfat-fuse on a loop device | 1.1, 1.1, 0.9, not durable | 7.3, 5.5, 6.7 |

## SQLite

| Assumption | Source | Verdict |
|---|---|---|
| Several connections may write one WAL database | Reports of the "WAL-reset bug", fixed in 3.51.3; Debian's changelog has no backport | **Wrong**: a commit during the start of another connection's checkpoint can lose pages. Two commands in one home, or two ledger processes on one file, can do that. Not seen. |
| A file name is never a URI | `uri.html`; Debian builds with `USE_URI` | **Wrong** for `--home file:x`. |
| `synchronous = FULL` makes a commit durable, and `NORMAL` never corrupts | `pragma.html` | Holds. Only the chunk index, which the segments rebuild, uses `NORMAL`. |
| An exclusive WAL database needs no shared memory | `wal.html` | Holds: the locking mode is set first. |
| All processes of a database are on one computer | `wal.html` | Not enforceable for a home on NFS; the client's page now says it. |
| An error may or may not roll the transaction back | `lang_transaction.html` | Holds: a failed `ROLLBACK TO` fails the whole group. |
| Closing any descriptor drops the process's locks | `howtocorrupt.html` | Holds: an existing file is never opened beside SQLite. |
| A null pointer binds NULL; `column_bytes` follows `column_blob`; `RETURNING` makes its changes in the first step | `bind_blob.html`, `column_blob.html`, `lang_returning.html` | Holds. |

Against the WAL-reset bug, a rollback journal would cost several syncs per commit and let a backup
block payments, and a newer library would have to be vendored. A `flock` on a file of its own, held
from `BEGIN IMMEDIATE` until the commit and its checkpoint return, removes the concurrency instead.

## PostgreSQL, libpq and Patroni

| Assumption | Source | Verdict |
|---|---|---|
| A `sync` row of `pg_stat_replication` is a standby | `synchronous_standby_names`: `*` matches any name; Patroni's `ha.py` sets it when no standby is left | **Wrong**, seen: a running `pg_basebackup` confirmed a deposit. |
| libpq's errors can be printed | Its URL parser quotes what it rejects | **Wrong**: that can be the password. The URL is now parsed first. |
| A commit can be visible before it is replicated | "Planning for High Availability" | Holds, and is [handled](../decisions/ledger-failover.md). |
| A new synchronous standby can be promoted only after it has caught up | Patroni's `postgresql/sync.py` | Holds. |
| Keywords after `dbname` override the URL; `connect_timeout` is per host; `read-write` excludes standbys | `libpq-connect.html` | Holds. |
| `PQflush`, `PQconsumeInput` and `PQisBusy` never block | `libpq-async.html` | Holds, in the documented order. |
| In single-row mode an error can follow rows | `libpq-single-row-mode.html` | Holds: it fails the transaction. |
| After the advisory lock, READ COMMITTED sees every earlier commit | `transaction-iso.html`, `explicit-locking.html` | Holds. |

The first test of the backup passed on the old code, and I nearly took the fault for imagined.
`pg_basebackup` confirmed only once the test also finished the WAL file, as a busy server does.

## OpenSSL

| Assumption | Source | Verdict |
|---|---|---|
| `SSL_want_read` tells a failed read from an incomplete one | SSL_want(3): not for error conditions | **Wrong** by the manual; no input is known that shows it. Now `SSL_get_error`. |
| `SSL_get_error` needs an empty error queue | SSL_get_error(3) | Holds. |
| The verify callback replaces only the chain check | SSL_CTX_set_cert_verify_callback(3) | Holds. Its verification result is never read. |
| A read returns at most one record of 16 KiB; a write is never partial | SSL_read(3), SSL_CTX_set_mode(3) | Holds. |
| Without an overlap, `SSL_select_next_proto` still returns a name | SSL_CTX_set_alpn_select_cb(3) | Holds: its status is checked, and the result again after the handshake. |
| Zero tickets means no resumption | SSL_CTX_set_num_tickets(3) | Holds. |
| The system's `openssl.cnf` leaves the handshake alone | config(5), `system_default` | **Wrong**, seen: `SECLEVEL=4` aborted the program, and with `MaxProtocol = TLSv1.2` or `ClientSignatureAlgorithms` it never connected. The context now sets all three. |
| The default provider is always there | config(5) | **Wrong**, seen with `fips=yes` and with only the base provider: an abort at the first hash. Now an error at the start. |

## Memory and threads

The client put 30 MiB under `ulimit -v`.

| Limit, MB | Before | After |
|---|---|---|
| 30 | `std::terminate` | `resource_exhausted` |
| 60 | **hung** | `resource_exhausted` |
| 100, 150, 300, 600 | abort in the payload arena | `resource_exhausted` |
| 200 | not run | saved |
| 1,500 | abort in the payload arena | saved |

I looked only for the arena's abort, and found the hang by sweeping the limit. If the constructor of
`asio::thread_pool` cannot create one of its threads, it joins the others without stopping them. The
loop now creates the threads and attaches them. 300 and 600 MB fail where 200 works, probably because
glibc then finds room to reserve 64 MiB of heap per thread; a node has one heap, and started at 150 MB.

Falling back to the heap when `mmap` fails would not have sufficed: a limit just above 1 GiB would
leave nothing for the stacks, and strict overcommit would charge the whole GiB. So the arena asks for
twice its size, returns half, and makes pages writable as its highest buffer rises: one `mprotect` per
2 MiB, once. The tests use `RLIMIT_DATA`, which counts the same pages; strict overcommit itself is a
setting of the whole machine, and was not run.

## Port mapping

| Assumption | Source | Verdict |
|---|---|---|
| `UPNP_GetValidIGD` returns 1 or 2 for a gateway, and its URLs must be freed | `miniupnpc.h` | Holds for 2.2.4. |
| Errors 718 and 725; an address needs 16 bytes | `upnpcommands.h` | Holds. A router that answers 724 for a second port gives a named error. |
| A router that resets the connection cannot kill the node | - | Holds: the transport has set `SIGPIPE` to be ignored. |
| `readnatpmpresponseorretry` checks the sender and repeats the request | `natpmp.h` | Holds. |

No mapping is trusted anyway: the self-check follows it.

## HTTP

| Assumption | Source | Verdict |
|---|---|---|
| Immutable content needs only `If-None-Match` and `If-Range` | RFC 9110, 13.2.2 | **Wrong**: `If-Match` and `If-Unmodified-Since` must be evaluated. All five now are, for files; a listing has no validator. |
| A header has one line | RFC 9110, 5.3 | **Wrong**: only the first was read. |
| `Last-Modified` is the file's time | RFC 9110, 8.8.2.1 | **Wrong** for a camera whose clock is ahead. |
| A target is a path, and `Host` is optional | RFC 9112, 3.2 | **Wrong.** |
| Malformed and multiple ranges may be ignored; HEAD has none; `bytes=-0` is 416; `If-Range` compares exactly | RFC 9110, 13.1.5 and 14 | Holds. |

## Warnings in the docs

Where a page warned of a default that can lose data or money or leak footage, the default changed.

| Warning or silent default | Decision |
|---|---|
| Unmount a FUSE drive before unplugging it | Fixed above. |
| A database password on the command line is visible to other users | The programs overwrite it, and links, which had no warning. They stay visible for the moment before that, and in the shell's history. |
| `devnet up` gave a wiped node a new identity | A fault: a test of a node that returns with an empty disk tested a join instead. It now restores the identity. |
| `put -` cannot tell that its producer failed | Stays: a pipe does not carry that. `--verify` refuses standard input. |
| Old database files that are copied into place are not recognized as a backup | Stays: a snapshot of the whole directory looks like a restart. A copy made by `backup` is marked, and `payout` refuses books that lack an exported payout. |
| Everyone must use the same network parameters | A mismatch is now [an error](../decisions/network-parameters.md). |
| The gateway has no TLS; etcd has no authentication | Stays: the gateway listens on loopback, and etcd only on the address that the administrator enters. |

## Newer formats

Four readers did not refuse a newer version. The node replaced its `state/` files, which say among
other things that it is leaving. `init` replaced a network file that it could not read. `put` wrote
the version of an abandoned address but never read it. A ledger checked its books only at its start,
though a newer process on another host can convert them. `peers.cache` is still replaced, since an
old and a new program may share a home and it holds nothing of value.

The fixture's test opened every file, but the archive had no payout, revocation, variant, unfinished
upload, history or backup, and a silently rebuilt index or an ignored peer cache would have passed.
Two further archives add a prepaid upload and PostgreSQL's books.

## Release 0.2.0

A second reading covered what is new since 0.1.0. Its sources were the installed headers of ISA-L, libfuse and SQLite,
tcp(7), Microsoft's API pages, the sources of libc++ and of the ASC's reference implementation, and excerpts of the kernel,
the RFCs and PKWARE's APPNOTE. Nothing was run on Windows or macOS, and for macOS mostly other projects' reports were at hand.

| Assumption | Source | Verdict |
|---|---|---|
| ASC MHL: each generation may state the default ignore patterns | `ignore.py`, `generator.py` | **Wrong**, seen: the latest generation's patterns are the history's. `get --mhl` dropped a card's own, and recorded the ignored files as originals, so that a changed sidecar would fail the next check. They are now repeated and applied. Negations are not interpreted, but only add hashes. |
| A hash in a further format is `verified` if the known ones match; the earliest hash decides | `generator.py` | Holds. |
| CONNECT: the first response is final | RFC 9110, 15.2 | **Wrong**: a 1xx response was a refusal. |
| SOCKS5: any nonzero status ends the login | RFC 1929 | Holds. |
| ISA-L: tables have 32 bytes per coefficient; inversion destroys its input; every square part of the Cauchy matrix is invertible | `erasure_code.h` | Holds. |
| Its matrix is that of the format's page, and chunks may be shorter than a vector register | a second implementation, with chunks of 1 to 100 bytes | Holds. |
| FUSE: a short read means the end of the file, and the kernel fills in zeros | `fuse_lowlevel.h` | Holds: a read is whole or `EIO`. |
| `readdirplus` needs no `readdir`, and counts a lookup for all but the two dot entries | `fuse_common.h`, `fuse_lowlevel.h` | Holds. |
| ZIP: a data descriptor has 8-byte sizes if its member has a ZIP64 field | APPNOTE 4.3.9.2 | Holds. |
| Every reader takes a stored member with a descriptor | Java's `ZipInputStream` | Not a streaming reader. Stays: a CRC in the local header would fetch each file twice. |
| WebDAV: no `Depth` means infinity, which may be refused | RFC 4918, 9.1 | Holds. |
| `PROPFIND` may ignore its body | RFC 4918, 9.1 | A deviation: a requested property that does not exist should get a 404 status, and is omitted. Stays, and the gateway's page says so. |
| SQLite: `sqlite3_stmt_readonly` is false for `BEGIN IMMEDIATE`, so the writer's lock precedes it | `sqlite3.h` | Holds. |
| Lowering `SO_RCVLOWAT` reports the bytes that already wait; raising it does not clamp the window | `tcp_set_rcvlowat` | Holds. It clamps only above half of the receive buffer, and the limit of 32 KiB is a quarter of the default. |
| Winsock has no `SO_RCVLOWAT` | `setsockopt` | Holds: the error is ignored, and an early wake-up is harmless. |
| `TCP_QUICKACK` is not permanent; `TCP_MAXSEG` before `connect` is announced | tcp(7) | Holds. |
| `TCP_USER_TIMEOUT` also ends a connection whose peer keeps its window closed | tcp(7) | Holds: the gateway's sockets, whose player may pause, do not have it. |
| Windows: a byte beyond the end of a regular file can be locked, and closing unlocks it | `LockFileEx` | Holds, though perhaps late: a database's writer polls, and `get` says `busy`. |
| A share refuses to flush a directory with `ERROR_INVALID_FUNCTION` | reports; libc++'s `system_error.cpp` | Holds: it maps to a code that is accepted for a directory only. |
| The access list of a new home keeps other users out | `CreateDirectoryW` | Holds where the drive keeps such lists, so not on exFAT, which has no modes on Linux either. |
| macOS: a file system without `F_FULLFSYNC` answers `ENOTSUP`, `EINVAL` or `ENOTTY` | libuv's survey of Apple's drivers | Holds. Only those fall back to `fsync`. |
| A share may have no `flock` | - | Handled: `get` continues without the lock. |
| `msync` with `MS_INVALIDATE` evicts a file's pages | fio and vmtouch do the same | Holds by that evidence. |
| `TCP_RXT_CONNDROPTIME` on macOS and `TCP_MAXRT` on Windows bound the retransmissions | `netinet/tcp.h`; Winsock's list of options | Both exist. That their unit is the second was not confirmed. |
