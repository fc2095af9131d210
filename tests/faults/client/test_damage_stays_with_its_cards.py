"""Only the jobs of the damaged cards of a project lose their verdicts, until those are intact."""

from harness.cards import save_card, start_devnet, write_camera_card
from harness.footage import MIB
from harness.formats import corrupt_all_copies
from harness.upload_queue import DaemonApi, list_jobs, run_client_daemon


def test_damage_stays_with_its_cards(stack, directory):
    client = start_devnet(stack, directory).client
    cards = [write_camera_card(directory / name, "a.mov", 3 * MIB) for name in "ABC"]
    stack.enter_context(run_client_daemon(client))
    api = DaemonApi(client.run_command("ui", "--no-browser")["url"])
    chunks = [save_card(client, card, "Film/Day01")[1] for card in cards]

    def list_verdicts():
        assert api.call_method("review-jobs")[0] == 200
        return [job["safe_to_erase"] for job in list_jobs(client).values()]

    corrupt_all_copies(directory, chunks[0] + chunks[2])
    assert client.try_command("verify", "Film").output["result"] == "damaged"
    assert list_verdicts() == [False, True, False]
    client.run_command("put", cards[0], "--into", "Film/Day01", "--verify")
    assert list_verdicts() == [True, True, False]
    client.run_command("mv", "Film/Day01/C", "Film/Day02/C")
    assert list_verdicts() == [True, True, False]
    client.run_command("put", cards[2], "--into", "Film/Day02", "--verify")
    assert list_verdicts() == [True, True, True]
