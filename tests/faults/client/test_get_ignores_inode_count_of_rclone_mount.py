"""`get` writes to a mount of rclone 1.60, which reports 10^9 inodes, of which 0 are free.

A preloaded library reports the same values.
"""

import subprocess

from harness.devnet import run_devnet
from harness.fault_test import assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#define WRAP(name, Target, Status, assignment) \\
  int name(Target target, struct Status* status) { \\
    int result = ((int (*)(Target, struct Status*))dlsym(RTLD_NEXT, #name))(target, status); \\
    status->f_files = 1000000000; \\
    status->f_ffree = 0; \\
    status->assignment; \\
    return result; \\
  }
WRAP(statvfs, const char*, statvfs, f_favail = 0)
WRAP(fstatvfs, int, statvfs, f_favail = 0)
WRAP(statfs, const char*, statfs, f_type = FUSE_SUPER_MAGIC)
WRAP(fstatfs, int, statfs, f_type = FUSE_SUPER_MAGIC)
"""


def test_get_ignores_inode_count_of_rclone_mount(stack, directory, monkeypatch):
    client = stack.enter_context(run_devnet(directory / "network", 5)).client
    clip = write_random_file(directory / "card/A001.mov", 2 * MIB + 19)
    link = client.run_command("put", clip.parent)["link"]
    library, output = directory / "statfs.so", directory / "output"
    command = ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    outcome = client.try_command("get", link, output)
    assert_no_bug(outcome.exit_status != 0, f"get: {describe_outcome(outcome)}")
    assert (output / clip.name).read_bytes() == clip.read_bytes()
