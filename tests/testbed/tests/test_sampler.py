"""The sampler tells the runner for how long the repair of a corrupted copy must be observed."""

from unittest.mock import Mock

import pytest

from testbed.sampler import Sampler
from testbed.service import Node


@pytest.mark.parametrize(
    ("inventories", "is_pending"),
    [
        ({0: "ab", 135: "ab"}, False),
        ({0: "ab", 135: "a"}, False),
        ({0: "ab", 135: "b"}, True),
        ({0: "ab", 135: "b", 250: "b"}, True),
        ({0: "ab", 135: "b", 140: "ab"}, False),
        ({0: "ab", 135: "b", 260: "b"}, False),
    ],
    ids=["undetected", "intact_copy_removed", "dropped", "still_absent", "replaced", "overdue"],
)
def test_repair_is_pending_until_the_copy_is_replaced_or_overdue(inventories, is_pending):
    context = Mock(plan=Mock(nodes=[]))
    node = Mock(Node, plan=Mock(), corrupted_addresses={"a"})
    node.name = "node-0"
    node.fetch_json.return_value = {"peers": []}
    sampler = Sampler(context, [node])
    for time_s, addresses in inventories.items():
        context.recorder.get_elapsed_s.return_value = time_s
        node.list_chunks.return_value = set(addresses)
        sampler.sample_inventories()
    assert sampler.has_pending_repair(120) == is_pending
