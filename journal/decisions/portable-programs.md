# Portable programs

The packages need Debian 12's exact libraries, such as `libspdlog.so.1.10` and `libfmt.so.9`. Only the last option was built.

| Option | Against it |
|---|---|
| Bundle the shared libraries | It still needs the host's glibc to be 2.36 or later, which a NAS often lacks, and a program is no longer one file |
| musl, with zig as for Windows | A second build of everything, with another allocator and C++ library than all tests and measurements use |
| **Link the release's objects statically** | Five libraries must be built from source, and static glibc cannot load the host's modules |

A launcher replaces each shared library of the link command by its archive, so there is no second list of libraries to keep. The programs have 15 to 21 MB.

- Debian has no static fmt, spdlog, toml++ or ISA-L, and its `libpq.a` needs Kerberos, which has none.
- ISA-L and OpenSSL both define `gf_mul`, which only shared libraries hide.
- ISA-L's NEON code loads a table by its absolute address, which a static PIE cannot have. Six lines are rewritten, instead of giving up address randomization.
- Static glibc would load the modules of the host's `nsswitch.conf`, and OpenSSL the providers of its `openssl.cnf`, each with another C library. The programs use neither file.

Without `/proc` and `/sys` in the test's root, `put --verify` refused its verdict, as it should: it could not find the source's device.
