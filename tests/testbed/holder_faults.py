"""Faults whose targets depend on where chunks are stored, which no plan can know."""

from collections.abc import Callable, Sequence
from typing import Any

from testbed.context import HostContext
from testbed.errors import RunError
from testbed.plan import Action
from testbed.service import Node


class HolderFaults:
    def __init__(
        self,
        context: HostContext,
        nodes: Sequence[Node],
        apply_action: Callable[[Action, object], None],
    ) -> None:
        self._context = context
        self._nodes = nodes
        self._apply_action = apply_action

    def kill_holders(self, index: int, signer_class: str) -> dict[str, Any]:
        """Kills every holder of one saved chunk but one signer of the node class `signer_class`.

        It takes the chunk and signer that are farthest apart, which are the hardest to find. Of a
        signer without positions, it takes the chunk that was saved first.
        """
        running_nodes = [node for node in self._nodes if node.can_answer]
        candidates = [
            (_compute_distance(status["positions"], address), address, node.name)
            for node in running_nodes
            if node.plan.class_name == signer_class and (status := node.fetch_json("/status"))
            for address, signer_ids in list(self._context.signer_ids.items())
            if status["node_id"] in signer_ids
        ]
        if not candidates:
            raise RunError(f"faults[{index}]: no running node of {signer_class!r} signed a receipt")
        _, address, survivor = max(candidates, key=lambda candidate: candidate[0])
        for node in [n for n in running_nodes if n.name != survivor and address in n.list_chunks()]:
            self._apply_action(Action(0, node.name, "kill", {}, index), node)
        return {"address": address, "survivor": survivor}


def _compute_distance(positions: Sequence[str], address: str) -> int:
    return min((int(p[:16], 16) ^ int(address[:16], 16) for p in positions), default=0)
