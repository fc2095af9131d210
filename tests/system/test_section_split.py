"""A published section_depth moves the chunks, while clients work and a node dies."""

import os
import signal
from random import Random

from harness.devnet import fetch_node_page, run_devnet
from harness.placement import fetch_holders, fetch_positions, rank_nodes
from harness.programs import wait_until

# From about 80 nodes, the two sections also stop sharing a peer table.
NODE_COUNT = int(os.environ.get("SPLIT_NODE_COUNT", 16))


def has_moved(node):
    status = fetch_node_page(node["status_url"], "/status")
    sections = {int(text[0], 16) >> 3 for text in (status["node_id"], *status["positions"])}
    return len(sections) == 1 and len(status["positions"]) == 4096 and not status["is_handing_off"]


def test_split_keeps_every_chunk_readable_and_on_its_group(tmp_path):
    with run_devnet(tmp_path / "devnet", NODE_COUNT) as devnet:
        client, contents = devnet.client, {}

        def save_and_read_all(size):
            content = Random(len(contents)).randbytes(size)
            contents[client.run_command("put", "-", stdin=content)["link"]] = content
            for link, expected in contents.items():
                client.run_command("get", link, tmp_path / "copy")
                assert (tmp_path / "copy").read_bytes() == expected
                (tmp_path / "copy").unlink()
            return True

        save_and_read_all(40 << 20)
        *survivors, victim = devnet.list_nodes()
        devnet.run_ledger_command("publish", "--param", "section_depth=1")
        os.kill(victim["pid"], signal.SIGKILL)
        wait_until(
            lambda: save_and_read_all(1 << 20) and all(map(has_moved, survivors)),
            180,
            "all positions are in the new sections",
        )

        positions = fetch_positions(survivors)
        groups = {
            chunk["address"]: set(rank_nodes(positions, chunk["address"])[:5])
            for link in contents
            for chunk in client.run_command("receipts", link)["chunks"]
        }

        def are_groups_complete():
            holders = fetch_holders(survivors)
            return all(group <= holders[address] for address, group in groups.items())

        wait_until(are_groups_complete, 120, "every chunk is on its new group")
        assert devnet.run_ledger_command("check")["is_balanced"]
