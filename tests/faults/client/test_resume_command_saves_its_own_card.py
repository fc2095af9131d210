"""The resume command that `ls` shows for one copied card uploads another, and says SAFE TO ERASE.

Two cards with one label were copied to one drive for different --into directories, and both uploads
were interrupted. In the control, the second card has its own --copy-to directory.
"""

import shutil
import time

import pytest

from harness.cards import (
    interrupt_after_copy,
    list_matching_paths,
    list_unfinished_uploads,
    write_camera_card,
)
from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition


@pytest.mark.parametrize("variant", ["update", "renamed_copy"])
def test_resume_command_saves_its_own_card(stack, directory, variant):
    client = stack.enter_context(run_devnet(directory / "network", 7)).client
    mount_point, copy_directory = directory / "CARD", directory / "ssd"
    options = ["--verify", *(["--update"] if variant == "update" else [])]

    write_camera_card(mount_point, "CLIP0001.MP4")
    interrupt_after_copy(
        client, mount_point, "--copy-to", copy_directory, "--into", "Film/CameraA", *options
    )
    shutil.rmtree(mount_point)
    # The records of copied cards have times in whole seconds.
    time.sleep(1.1)

    if IS_CONTROL:
        copy_directory = directory / "other_ssd"
    elif variant == "renamed_copy":
        (copy_directory / "CARD").rename(copy_directory / "CARD_A")
    write_camera_card(mount_point, "CLIP0002.MP4")
    interrupt_after_copy(
        client, mount_point, "--copy-to", copy_directory, "--into", "Film/CameraB", *options
    )
    shutil.rmtree(mount_point)

    commands = [upload.get("resume_arguments", []) for upload in list_unfinished_uploads(client)]
    require_condition(len(commands) == 2, f"ls lists two unfinished uploads: {commands}")
    outcome = client.try_command(*next(words for words in commands if "Film/CameraA" in words))
    first_paths = list_matching_paths(client, "CLIP0001.MP4")
    second_paths = list_matching_paths(client, "CLIP0002.MP4")
    is_safe = outcome.output.get("safe_to_erase")
    assert_no_bug(
        (is_safe and not first_paths) or any("CameraA" in path for path in second_paths),
        f"the resume command of camera A's card: {describe_outcome(outcome)}, "
        f"safe_to_erase={is_safe}; its clip is at {first_paths}, camera B's at {second_paths}",
    )
