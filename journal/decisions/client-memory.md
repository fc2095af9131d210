# The client's heap

## Problem

A `get` with a 224 MiB window and a 64 MiB cache peaked at up to 378 MiB, too near the limit of 512.
Ciphertext is allocated on the event loop and plaintext on the compute threads. glibc gives those
threads their own arenas, so memory freed in one cannot serve the other.

## Options

1 GiB from 12 local nodes, three runs each, alternating with the default, on a loaded machine. Each
option was tried through `GLIBC_TUNABLES`.

| malloc | `get` peak, MiB | `put --dry-run` page faults |
|---|---|---|
| Default (six runs) | 354-378 | 45,000-61,000 |
| No `mmap` below 8 MiB, no trim below 256 MiB | 387-400 | 14,000-31,000 |
| **The same with one arena** | **303** | **6,000-21,000** |

I expected the thresholds to matter most. Alone they raised the peak and saved about 0.15 s of system
time per GiB. One arena brings the peak down to the window plus the cache, and user time did not
rise. The program sets the trim threshold to 64 MiB, so that an idle gateway returns its memory. A
buffer pool would do the same with more code. One was built later for its huge pages, and replaced
these settings; see [speed-local](../measurements/speed-local.md).
