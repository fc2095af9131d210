"""The command line from plan to run directory, with a mock in place of the product."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from testbed.content import hash_range
from testbed.errors import RunError
from testbed.process import PausableProcess

DIRECTORY = Path(__file__).parent


@pytest.fixture
def start_testbed(network_namespace, tmp_path, tools):
    programs = tmp_path / "bin"
    (programs / "store").mkdir(parents=True)
    for name in ("larkspur", "larkspur-node", "larkspur-node-dishonest", "larkspur-ledger"):
        (programs / name).symlink_to(DIRECTORY / "mock_product.py")
    environment = os.environ | {
        "PYTHONPATH": str(DIRECTORY.parents[1]),
        "TESTBED_PROGRAMS": str(programs),
        "TESTBED_TOOLS": str(tools),
    }

    def start(command, *words, launcher=()):
        arguments = [*launcher, sys.executable, "-m", "testbed", command]
        arguments += [DIRECTORY / "runner.toml", *words]
        return subprocess.Popen(
            [str(word) for word in arguments], cwd=tmp_path, env=environment, process_group=0
        )

    return start


def find_events(run_directory, kind, **fields):
    events = map(json.loads, (run_directory / "events.jsonl").read_text().splitlines())
    return [e for e in events if e["kind"] == kind and fields.items() <= e.items()]


def wait_for_text(path, text):
    deadline = time.monotonic() + 60
    while not (path.exists() and text in path.read_text()):
        assert time.monotonic() < deadline, f"{text!r} is not in {path}"
        time.sleep(0.1)


def list_child_pids(pid):
    paths = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(word) for path in paths for word in path.read_text().split()]


def cut_power(host):
    """Kills the runner of a host and every process that it has started."""
    host.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, host.pid, os.WSTOPPED)
    for pid in (*list_child_pids(host.pid), host.pid):
        os.kill(pid, signal.SIGKILL)


def assert_uploads_were_read_back(run_directory):
    inputs = {event["upload"]: event["sha256"] for event in find_events(run_directory, "input")}
    plan = json.loads((run_directory / "plan.json").read_text())
    for upload in (u for client in plan["clients"] for u in client["uploads"] if u["stream"]):
        inputs[upload["name"]] = hash_range(upload["content_key"], 0, upload["size"])
    outputs = {
        event["upload"]: event["output_sha256"]
        for event in find_events(run_directory, "command")
        if str(event["client"]).startswith("verifier")
    }
    assert outputs == inputs
    assert len(inputs) == 2


def test_one_machine_records_every_action_and_observation(start_testbed, tmp_path):
    run = tmp_path / "run"
    # On a busy disk, the mock takes over 5 s to copy 120 files.
    options = ["--output", run, "--set", "final_reads.timeout_s=60"]
    assert start_testbed("run", *options).wait() == 0

    plan = json.loads((run / "plan.json").read_text())
    actions = sorted((e["target"], e["operation"]) for e in find_events(run, "action"))
    assert actions == sorted((action["target"], action["operation"]) for action in plan["actions"])
    assert_uploads_were_read_back(run)

    # The log replicas start with the timeline, so no earlier deposit can be confirmed.
    deposit_time = float((tmp_path / "bin/stream-0.deposit").read_text())
    (ready,) = find_events(run, "host_ready")
    (funded_put,) = find_events(run, "command", operation="put", client="stream-0")
    assert 0 <= deposit_time - ready["start_time"] <= funded_put["started"]

    puts = find_events(run, "command", operation="put", client="crashing-0")
    assert [(put["killed_by"], put["stderr_tail"]) for put in puts] == [
        ("crash", []),
        (None, ["uploading"]),
    ]
    assert find_events(run, "command", operation="recover", client="crashing-0", exit_status=0)
    assert find_events(run, "command", operation="repeated_put", client="stream-0", exit_status=0)
    assert len(find_events(run, "command", operation="catalog", exit_status=0)) == 2
    reads = find_events(run, "command", client="viewer-0")
    assert reads
    assert all(read["output_sha256"] == read["expected_sha256"] for read in reads)
    receipts = find_events(run, "command", operation="receipts")[0]
    assert (receipts["price_sum"], len(receipts["stdout"]["chunks"])) == (5, 1)

    (failure,) = find_events(run, "unplanned_exit")
    assert (failure["target"], failure["log_tail"]) == ("node-10", "simulated failure\n")
    (snapshot_file,) = run.glob("work/snapshots/*/unsynced")
    assert snapshot_file.read_text() == ""

    skewed_node = find_events(run, "action", operation="set_clock")[0]["target"]
    node_time = find_events(run, "status")[-1]["changes"][skewed_node]["state_reason"]
    assert float(node_time) - time.time() == pytest.approx(86400, abs=600)
    inventories = [item for e in find_events(run, "inventory") for item in e["nodes"].values()]
    assert sum(item.get("chunks_added") == ["00" * 32] for item in inventories) == 10
    assert sum("undialable_peers" in item for item in inventories) >= 2
    assert (run / "ledger.sqlite").exists()
    evictions = [e["nodes"].get("node-0", []) for e in find_events(run, "evictions")]
    assert [item for items in evictions for item in items] == [["cd" * 8, "refused"]]


def test_dilated_run_records_dilated_times(start_testbed, tmp_path):
    run = tmp_path / "run"
    settings = ["dilation={min_factor=2,max_factor=2}", "duration_s=7", "faults=[]"]
    settings += [
        "clients=[{name='stream',count=2,link='client-20',start_s=0,size='3M',stream=true}]"
    ]
    started = time.monotonic()
    assert start_testbed("run", "--output", run, *(f"--set={s}" for s in settings)).wait() == 0
    assert_uploads_were_read_back(run)
    traffic = find_events(run, "traffic")[-1]
    assert 7 <= traffic["t"] <= (time.monotonic() - started) / 2
    assert traffic["dilation_lag_s"] > 6


def test_pauses_outlast_the_launching_shell(start_testbed, tmp_path):
    faults = [
        "{kind='pause',at_s=1,duration_s=6}",
        "{kind='client-pause',at_s=4,duration_s=3,target_class='crashing'}",
    ]
    # The shell exits during both pauses, which orphans the runner's process group.
    script = """nohup "$@" &
        until [ "$(grep -sc '"operation":"pause"' run/host/events.jsonl)" = 2 ]; do sleep 0.1; done
    """
    options = ["--output", "run", "--set", f"faults=[{','.join(faults)}]"]
    assert start_testbed("run", *options, launcher=["sh", "-c", script, "sh"]).wait(60) == 0
    wait_for_text(tmp_path / "run/run.json", "invalid_reasons")
    assert json.loads((tmp_path / "run/run.json").read_text())["invalid_reasons"] == []
    assert len(find_events(tmp_path / "run", "action", operation="resume")) == 2


def test_pause_that_ends_early_is_an_error():
    with PausableProcess(["sleep", "60"]) as process:
        process.pause()
        process.resume()
        process.pause()
        process.send_signal(signal.SIGCONT)
        with pytest.raises(RunError, match="continued during its pause"):
            process.resume()
        process.kill()


def test_host_without_space_for_its_stores_refuses_to_start(start_testbed, tmp_path, capfd):
    (tmp_path / "hosts").write_text("127.0.0.2\n")
    options = ["--hosts=hosts", "--index=0", "--ledger=ledger", "--start-time=0", "--set=faults=[]"]
    options += ["--set", "nodes=[{name='home',count=10,links=['dsl'],capacity='1000000G'}]"]
    options += ["--set", "clients=[{name='stream',count=1,link='dsl',start_s=0,size='100000G'}]"]
    assert start_testbed("host", *options, "--work=work", "--output=out").wait() == 2
    assert "the stores of this host need" in capfd.readouterr().err


def test_hosts_run_independently_resume_and_merge(start_testbed, tmp_path):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (tmp_path / "hosts").write_text("127.0.0.2\n127.0.0.3\n127.0.0.4\n")
    options = ["--hosts", "hosts", "--client-host-count", 1]
    assert start_testbed("prepare", *options, "--output", "ledger").wait() == 0
    host_options = [*options, "--ledger", "ledger", "--start-time", time.time() + 9]

    def start_host(index, *words):
        paths = [f"--work=work{index}", f"--output=out{index}"]
        return start_testbed("host", *host_options, f"--index={index}", *paths, *words)

    hosts = [start_host(index) for index in range(3)]
    wait_for_text(tmp_path / "out2/events.jsonl", "heal_partition")
    cut_power(hosts[2])
    hosts[2].wait()
    hosts[2] = start_host(2, "--resume")
    assert [host.wait() for host in hosts] == [0, 0, 0]

    merge_options = [*options, "--inputs", "out{index}", "--output", "run"]
    assert start_testbed("merge", *merge_options).wait() == 0
    assert_uploads_were_read_back(tmp_path / "run")
    (resumption,) = find_events(tmp_path / "run", "host_resumed", host=2)
    starts = find_events(tmp_path / "run", "node_started")
    assert len({event["target"] for event in starts if event["t"] > resumption["t"]}) == 10

    assert start_testbed("merge", *merge_options, "--set", "seed=2").wait() == 1
    assert "another plan" in (tmp_path / "run/run.json").read_text()

    # Without its own output, the host's log reaches as far as the copy on the ledger's host.
    shutil.rmtree(tmp_path / "out2")
    assert start_testbed("merge", *merge_options).wait() == 0
    (loss,) = find_events(tmp_path / "run", "host_lost", host=2)
    assert loss["t"] > resumption["t"]


def test_late_and_lost_node_hosts_are_faults_of_a_valid_run(start_testbed, tmp_path):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (tmp_path / "hosts").write_text("".join(f"127.0.0.{number}\n" for number in range(2, 7)))
    options = ["--hosts", "hosts", "--client-host-count", 1, "--set", "duration_s=6"]
    options += ["--set", "faults=[{kind='client-crash',at_s=1,target_class='crashing'}]"]
    assert start_testbed("prepare", *options, "--output", "ledger").wait() == 0
    host_options = [*options, "--ledger", "ledger", "--start-time", time.time() + 5]

    def start_host(index):
        paths = [f"--work=work{index}", f"--output=out{index}"]
        return start_testbed("host", *host_options, f"--index={index}", *paths)

    # Host 2 dies, host 3 is late, and host 4 never starts.
    ledger_host, client_host, dying_host = map(start_host, range(3))
    wait_for_text(tmp_path / "out2/events.jsonl", '"action"')
    cut_power(dying_host)
    hosts = (dying_host, start_host(3), ledger_host, client_host)
    assert [host.wait() for host in hosts] == [-signal.SIGKILL, 0, 0, 0]

    run = tmp_path / "run"
    merge_options = [*options, "--inputs", "out{index}", "--output", run]
    assert start_testbed("merge", *merge_options).wait() == 0
    assert {event["host"] for event in find_events(run, "host_lost")} == {2, 4}
    assert find_events(run, "host_late", host=3)

    (tmp_path / "out1/events.jsonl.xz").unlink()
    assert start_testbed("merge", *merge_options).wait() == 1
    assert "hosts [1], which have the ledger or clients" in (run / "run.json").read_text()


def test_ranges_of_one_upload_are_read_on_several_hosts(start_testbed, tmp_path):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (tmp_path / "hosts").write_text("127.0.0.2\n127.0.0.3\n127.0.0.4\n127.0.0.5\n")
    options = ["--hosts", "hosts", "--client-host-count", 2, "--set", "faults=[]"]
    options += ["--set", "final_reads.max_range_size='2M'", "--set", "duration_s=6"]
    assert start_testbed("prepare", *options, "--output", "ledger").wait() == 0
    host_options = [*options, "--ledger", "ledger", "--start-time", time.time() + 9]
    hosts = [
        start_testbed("host", *host_options, f"--index={i}", f"--work=work{i}", f"--output=out{i}")
        for i in range(4)
    ]
    assert [host.wait() for host in hosts] == [0, 0, 0, 0]
    assert start_testbed("merge", *options, "--inputs", "out{index}", "--output", "run").wait() == 0

    reads = find_events(tmp_path / "run", "command", operation="cat", upload="stream-0.0")
    reads = [read for read in reads if read["client"].startswith("verifier")]
    assert sorted((read["host"], read["output_bytes"]) for read in reads) == [
        (1, 2 << 20),
        (2, 1 << 20),
    ]
    assert all(read["output_sha256"] == read["expected_sha256"] for read in reads)
