"""While the ledger answers, a name gives the current version of its project, or an error."""

import os
import time

import pytest

from harness.connectors import run_server, send_request, start_gateway
from harness.fault_network import start_network
from harness.footage import MIB, write_random_file
from harness.fuse_drive import mount_drive
from harness.programs import wait_until
from harness.s3_requests import (
    BUCKET,
    create_sdk_client,
    read_object,
    start_endpoint,
    start_thread,
    try_request,
)


@pytest.fixture
def network(stack, directory):
    return start_network(stack, directory, 5)


@pytest.fixture
def client(network):
    return network.create_client("client", 10**9)


def start_mount(stack, client, name, mount_point):
    command = client.build_command("mount", name, mount_point, "--retry-for", "5s")
    stack.enter_context(run_server(command, mount_point.with_suffix(".log")))
    wait_until(mount_point.is_mount, 60, "the project is mounted")


def add_clip(client, path, project_path="Harbour", size=1000):
    client.run_command("put", write_random_file(path, size), "--into", project_path)
    return path.read_bytes()


def try_list(path):
    try:
        return sorted(child.name for child in path.iterdir())
    except OSError:
        return None


def test_gateway_and_mount_follow_project_after_key_rotation(stack, directory, client):
    add_clip(client, directory / "first.mov")
    address = start_gateway(stack, client, directory / "gateway.log")
    assert send_request(address, "/Harbour/first.mov")[0] == 200
    mount_point = directory / "footage"
    start_mount(stack, client, "Harbour", mount_point)

    client.run_command("key", "rotate")
    expected = add_clip(client, directory / "second.mov")
    wait_until(lambda: send_request(address, "/Harbour/second.mov")[1] == expected, 45, "the clip")
    wait_until(lambda: try_list(mount_point) == ["first.mov", "second.mov"], 45, "the listing")
    assert (mount_point / "second.mov").read_bytes() == expected


def test_s3_endpoint_continues_after_key_rotation_within_max_total(stack, client):
    s3 = create_sdk_client(start_endpoint(stack, client))
    s3.create_bucket(Bucket=BUCKET)
    balance = client.get_balance()
    s3.put_object(Bucket=BUCKET, Key="first", Body=os.urandom(6 * MIB))
    max_total = (balance - client.get_balance()) * 5 // 2
    spool_options = ("--spool-dir", client.home.parent / "spool")
    s3 = create_sdk_client(start_endpoint(stack, client, "--max-total", max_total, *spool_options))
    s3.put_object(Bucket=BUCKET, Key="second", Body=os.urandom(6 * MIB))

    client.run_command("key", "rotate")
    expected = add_clip(client, client.home.parent / "third", BUCKET)
    wait_until(lambda: try_request(s3.head_object, Key="third") == "ok", 60, "the new object")
    assert read_object(s3, "third") == expected
    s3.put_object(Bucket=BUCKET, Key="fourth", Body=os.urandom(6 * MIB))
    result = try_request(s3.put_object, Key="fifth", Body=os.urandom(6 * MIB))
    assert result.startswith("AccessDenied") and "spending_limit" in result


def test_pin_does_not_stand_in_for_unreadable_version(stack, directory, network, client):
    add_clip(client, directory / "first.mov")
    client.run_command("pin", "Harbour")
    client.run_command("rm", "Harbour/first.mov")
    network.stop_nodes()

    address = start_gateway(stack, client, directory / "gateway.log")
    assert send_request(address, "/Harbour/first.mov")[0] == 503


def test_mounted_directory_that_was_moved_is_not_empty(stack, directory, client):
    add_clip(client, directory / "first.mov", "Harbour/Day1")
    mount_point = directory / "footage"
    start_mount(stack, client, "Harbour/Day1", mount_point)

    client.run_command("mv", "Harbour/Day1", "Harbour/Monday")
    wait_until(lambda: try_list(mount_point) != ["first.mov"], 45, "the mount shows the move")
    assert try_list(mount_point) is None
    client.run_command("undo", "Harbour")
    wait_until(lambda: try_list(mount_point) == ["first.mov"], 45, "the directory returns")


def test_pinned_clip_on_stalled_drive_plays_offline(stack, directory, network, client):
    expected = add_clip(client, directory / "first.mov", size=MIB)
    drive = stack.enter_context(mount_drive(directory / "share"))
    client.run_command("pin", "Harbour", "--cache-dir", drive.mount_point)
    address = start_gateway(stack, client, directory / "gateway.log", "1s")
    assert send_request(address, "/Harbour/")[0] == 200
    network.stop_nodes()

    with drive.suspend_requests():
        request = start_thread(send_request, address, "/Harbour/first.mov")
        time.sleep(15)
    assert request.result(60)[0][1] == expected


def test_unusable_cache_directory_is_not_remembered(directory, client):
    add_clip(client, directory / "first.mov")
    first_directory = client.run_command("pin", "Harbour")["pins"][0]["cache_directory"]

    mistyped_directory = directory / "first.mov/cache"
    assert client.try_command("pin", "Harbour", "--cache-dir", mistyped_directory).exit_status != 0
    assert client.run_command("pin", "Harbour")["pins"][0]["cache_directory"] == first_directory


def test_file_that_s3_tool_has_moved_stays_pinned(stack, directory, network, client):
    s3 = create_sdk_client(start_endpoint(stack, client))
    s3.create_bucket(Bucket=BUCKET)
    expected = os.urandom(2 * MIB)
    s3.put_object(Bucket=BUCKET, Key="Day1/moved.mov", Body=expected)
    s3.put_object(Bucket=BUCKET, Key="Day1/kept.mov", Body=b"kept")
    client.run_command("pin", f"{BUCKET}/Day1")
    source = f"{BUCKET}/Day1/moved.mov"
    assert try_request(s3.copy_object, Key="Day2/moved.mov", CopySource=source) == "ok"
    s3.delete_object(Bucket=BUCKET, Key="Day1/moved.mov")

    client.run_command("pin", f"{BUCKET}/Day1")
    for path in client.home.glob("cache/*/[0-9][0-9]/*"):
        path.unlink()
    network.stop_nodes()
    address = start_gateway(stack, client, directory / "gateway.log")
    assert send_request(address, f"/{BUCKET}/Day2/moved.mov")[1] == expected


def test_pinned_clip_that_was_saved_again_plays_offline(stack, directory, network, client):
    card = directory / "card"
    write_random_file(card / "A001.mov", 2 * MIB)
    expected = write_random_file(card / "A002.mov", 18 * MIB).read_bytes()
    client.run_command("put", card, "--into", BUCKET)
    client.run_command("pin", f"{BUCKET}/card/A002.mov")
    # The pieces stay, but without the first clip they get another stripe and index block.
    s3 = create_sdk_client(start_endpoint(stack, client))
    s3.put_object(Bucket=BUCKET, Key="card/A002.mov", Body=expected)

    client.run_command("pin", f"{BUCKET}/card/A001.mov")
    network.stop_nodes()
    address = start_gateway(stack, client, directory / "gateway.log")
    assert send_request(address, f"/{BUCKET}/card/A002.mov")[1] == expected


def test_pin_without_its_chunks_is_listed_as_incomplete(directory, client):
    add_clip(client, directory / "first.mov", size=MIB)
    client.run_command("pin", "Harbour")
    assert client.run_command("pin")["pins"][0]["is_complete"]

    next(client.home.glob("cache/*/*-pinned/*")).unlink()
    assert not client.run_command("pin")["pins"][0]["is_complete"]
    client.run_command("pin", "Harbour")
    assert client.run_command("pin")["pins"][0]["is_complete"]
