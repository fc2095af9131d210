"""If most groups are within the price cap, a chunk in an expensive group takes another variant.

Five of twelve honest nodes are 82% full, so about a third of the groups exceed the default cap.
In the control, three nodes are, and about one group in twenty does.
"""

import collections
import time

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file

NODE_COUNT = 12
UPLOAD_COUNT = 120
DEFAULT_PRICE_CAP = 550


def test_price_sample_aborts_no_affordable_upload(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_ledgers()
    network.add_custom_nodes([["--positions", "16"]] * NODE_COUNT)
    client = network.create_client("client", 10**9)
    client.run_command("put", write_random_file(directory / "archive", 60 * MIB))
    time.sleep(5)
    for index in range(3 if IS_CONTROL else 5):
        network.set_fullness(NODE_COUNT - 1 - index, 0.82)
    time.sleep(5)

    survey = client.run_command(
        "put", network.write_small_chunks("survey", 500), "--max-price", 1000
    )
    prices = [chunk["price"] for chunk in client.run_command("receipts", survey["link"])["chunks"]]
    affordable_share = sum(price <= DEFAULT_PRICE_CAP for price in prices) / len(prices)
    if affordable_share < 0.6:
        raise RuntimeError(f"affordable_share is {affordable_share}, expected at least 0.6")

    results = collections.Counter()
    for index in range(UPLOAD_COUNT):
        source = network.write_small_chunks(f"card{index}", 10)
        outcome = client.try_command("put", source)
        results[outcome.get_error_code()] += 1
        if outcome.exit_status != 0:
            repeated_status = client.try_command("put", source).exit_status
            print(
                f"status {outcome.exit_status}, {outcome.output['error']}; repeated: "
                f"{repeated_status}"
            )
    assert_no_bug(
        results["price_too_high"] > 0,
        f"{affordable_share:.0%} of the groups are within the cap, and "
        f"{results['price_too_high']} of {UPLOAD_COUNT} uploads ended with price_too_high",
    )
