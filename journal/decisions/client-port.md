# The client on Windows and macOS

## Problem

Filmmakers offload cards on Windows and macOS, and about twenty files of the client called Linux directly.
No Windows or macOS machine was available, so the design had to keep what cannot be tested small.

## The shape of the layer

| Option | Result |
|---|---|
| Emulate Linux's calls, with `#ifdef` where that fails | A first trial did this. It saved and fetched a tree under Wine, but `openat` was not atomic, `fchmod` did nothing, a tree had no lock, and `day1\clip.mov` became two names. Flags such as `O_PATH` and mode 0600 have no honest translation. |
| `std::filesystem` and Asio alone | They have no uncached read, durable sync, lock, exclusive rename or change time. |
| Operations, with one directory per system | Chosen. |

`platform` is below `core` and returns `std::error_code`. So the files that cannot be run here hold no
messages and no policy. Policy that depends on the system, such as Windows's rules for names, is a pure
function of an enumerator and is tested on Linux.

Linux is no slower for it: a put, get and verify of three sources took 32.6 s (32.0-36.4) before and 32.2 s
(29.5-38.3) after, in three alternating runs on one idle machine.

## Names

A name that Windows forbids can fail, or be changed. Failing would leave a Mac user's `take 1:2.mov`
unrestorable, so it is escaped as in a URL, and reported. Look-alike characters, as rclone uses, are
reversible but hide the change. Names that collide still fail: a suffix would depend on which entry comes
first, and `--update` would then store a second copy of a file that exists in another case.

## What the documentation changed

- A rename names its target directory by handle, but MS-FSCC says that a network share refuses that. Full
  paths alone, with `MoveFileExW`, then failed under Wine for a path of over 400 characters. So the handle
  comes first, and the full path follows the refusal that MS-FSCC specifies.
- Windows promises a correct modification time only once the writer has closed the file, and exFAT has no
  change time. So the verifying read does not share the file with writers.
- `F_NOCACHE` still uses pages that are cached. fio evicts them with `msync(MS_INVALIDATE)`, and so does this.
- libc++ maps Win32's errors to `std::errc`, but none of Winsock's, so sockets have their own category.

macOS lists the names on a FAT or exFAT card in NFD. That would change the order of the files and the
anchors of their shared chunks, and the card would be paid again. The walk therefore composes them. This
rests on reading alone.

On Windows, a drive that is mounted on a directory is a junction that can resolve to its own path, which
would pass for a link within the tree. It now denies the verdict. This rests on reasoning alone: the guess
that Wine had shown it was wrong, because Wine lists a mount point as an ordinary directory.

## What failed in the build

- Debian's CMake 3.25 does not identify zig; conda-forge's does. That lets the cross builds use the real
  `CMakeLists.txt`, with `-Werror`, instead of the first trial's second one.
- Debian's Abseil exports a linker flag that zig rejects, and passes x86 flags on macOS. The client uses
  only its headers.
- ISA-L and OpenSSL both define `gf_mul`, which only a static link notices.
- On Windows, CLI11 takes an argument with a leading `/` for an option.
