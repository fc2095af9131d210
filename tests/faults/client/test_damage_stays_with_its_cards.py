"""Only the jobs of the damaged cards of a project fail their checks, until those are intact."""

from harness.cards import run_both_checks, save_card, start_devnet, write_camera_card
from harness.footage import MIB
from harness.formats import corrupt_all_copies
from harness.upload_queue import list_jobs, run_client_daemon


def test_damage_stays_with_its_cards(stack, directory):
    client = start_devnet(stack, directory).client
    cards = [write_camera_card(directory / name, "a.mov", 3 * MIB) for name in "ABC"]
    stack.enter_context(run_client_daemon(client))
    chunks = [save_card(client, card, "Film/Day01")[1] for card in cards]

    def list_verdicts():
        results = [run_both_checks(client, job_id) for job_id in list_jobs(client)]
        assert all(without_card == with_card for without_card, with_card in results)
        return [result[0] for result in results]

    corrupt_all_copies(directory, chunks[0] + chunks[2])
    assert client.try_command("verify", "Film").output["result"] == "damaged"
    assert list_verdicts() == [False, True, False]
    client.run_command("put", cards[0], "--into", "Film/Day01", "--verify")
    assert list_verdicts() == [True, True, False]
    client.run_command("mv", "Film/Day01/C", "Film/Day02/C")
    assert list_verdicts() == [True, True, False]
    client.run_command("put", cards[2], "--into", "Film/Day02", "--verify")
    assert list_verdicts() == [True, True, True]
