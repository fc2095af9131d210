"""A token that is pasted with an extra or missing character is accepted or called malformed."""

import subprocess

from harness.devnet import run_devnet
from harness.fault_test import assert_no_bug
from harness.node_process import prepare_extra_node


def test_pasted_token_is_accepted_or_malformed(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 3))
    for name, template in {"nbsp": "{}\u00a0", "period": "{}.", "truncated": "{:.35}"}.items():
        node = prepare_extra_node(devnet, directory / name)
        node.settings |= {"invite": template.format(node.settings["invite"]), "port_mapping": "off"}
        command = node.build_command("init", "--config", directory / f"{name}.toml")
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert_no_bug("unknown on this network" in result.stderr, f"{name}: {result.stderr}")
