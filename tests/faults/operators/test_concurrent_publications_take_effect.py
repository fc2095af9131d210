"""Of two concurrent `publish` commands, one fails permanently, mostly after it has taken effect.

Each must take effect, or end with a temporary error. In the control they run one after the other.
"""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome

ROUND_COUNT = 40


def test_concurrent_publications_take_effect(stack, directory):
    network = start_network(stack, directory, 5)
    failures = []

    def publish_parameter(item):
        return network.try_command("publish", "--param", "{}={}".format(*item))

    for index in range(1, ROUND_COUNT + 1):
        values = {"price_ceiling": 1000 + index, "standby_refill_delay_s": 3600 + index}
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            outcomes = list(executor.map(publish_parameter, values.items()))
        # A command without a change writes the ledger's current file to the directory.
        network.run_command("publish")
        parameters = json.loads(network.network_file.read_text())["parameters"]
        for (name, value), outcome in zip(values.items(), outcomes, strict=True):
            if outcome.exit_status == 0 and parameters[name] != value:
                failures.append(f"a confirmed {name} is lost")
            elif outcome.exit_status not in (0, 75):
                effect = "with" if parameters[name] == value else "without"
                failures.append(f"{describe_outcome(outcome)}, {effect} effect")
    assert_no_bug(
        failures, f"{len(failures)} failures in {ROUND_COUNT} rounds: {Counter(failures)}"
    )
