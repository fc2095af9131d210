"""ASC MHL histories on cards and in fetched copies."""

import hashlib
from xml.etree import ElementTree

import pytest
import xxhash

from harness.footage import MIB, write_clips

C4_DIGITS = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"


def compute_c4(content):
    number = int.from_bytes(hashlib.sha512(content).digest())
    return "c4" + "".join(C4_DIGITS[number // 58**power % 58] for power in reversed(range(88)))


HASH_FUNCTIONS = {
    "c4": compute_c4,
    "md5": lambda content: hashlib.md5(content).hexdigest().upper(),
    "sha1": lambda content: hashlib.sha1(content).hexdigest(),
    "xxh128": xxhash.xxh3_128_hexdigest,
    "xxh3": xxhash.xxh3_64_hexdigest,
    "xxh64": xxhash.xxh64_hexdigest,
}


def format_hash(card, path, name="xxh64", action="original", suffix=""):
    digest = HASH_FUNCTIONS[name]((card / path).read_bytes())
    return f'<hash><path>{path}</path><{name} action="{action}">{digest}</{name}>{suffix}</hash>'


def add_generation(card, *hashes, ignored=()):
    directory = card / "ascmhl"
    directory.mkdir(exist_ok=True)
    path = directory / f"{len(list(directory.glob('*.mhl'))) + 1:04}_CARD_2020-01-16_091500Z.mhl"
    patterns = "".join(f"<pattern>{pattern}</pattern>" for pattern in ignored)
    body = f"<processinfo><ignore>{patterns}</ignore></processinfo>"
    body += f"<hashes>{''.join(hashes)}</hashes>"
    path.write_text(f'<hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0">{body}</hashlist>')
    entries = "".join(
        f"<hashlist><path>{item.name}</path><c4>{compute_c4(item.read_bytes())}</c4></hashlist>"
        for item in sorted(directory.glob("*.mhl"))
    )
    (directory / "ascmhl_chain.xml").write_text(f"<ascmhldirectory>{entries}</ascmhldirectory>")
    return path


def read_generations(root):
    """Checks the chain file, and returns the documents that it names."""
    documents = []
    for number, entry in enumerate(
        ElementTree.parse(root / "ascmhl/ascmhl_chain.xml").getroot(), 1
    ):
        content = (root / "ascmhl" / entry.findtext("{*}path")).read_bytes()
        assert (entry.get("sequencenr"), entry.findtext("{*}c4")) == (
            str(number),
            compute_c4(content),
        )
        documents.append(ElementTree.fromstring(content))
    return documents


def list_actions(document):
    return {
        item.findtext("{*}path"): item[1].get("action") for item in document.iterfind("*/{*}hash")
    }


def list_differences(client, card, *options):
    result = client.try_command("put", card, "--verify", *options).output
    assert result["safe_to_erase"] == (not result["differences"])
    return [item["path"] for item in result["differences"]]


def test_changed_clip_is_found_in_every_hash_format(client, tmp_path):
    card = write_clips(tmp_path / "day/CARD", *HASH_FUNCTIONS, size=3 * MIB + 7)
    (card / "empty").touch()
    add_generation(
        card,
        format_hash(card, "empty", "xxh128"),
        *(format_hash(card, name, name) for name in HASH_FUNCTIONS),
    )
    (card / "ascmhl/._0001.mhl").write_bytes(b"\x00\x05\x16\x07")
    assert client.run_command("put", card, "--verify")["mhl_verified_count"] == 7
    for name in HASH_FUNCTIONS:
        with (card / name).open("r+b") as file:
            file.seek(2 * MIB)
            file.write(b"damaged block")
    assert list_differences(client, card.parent) == [f"CARD/{name}" for name in HASH_FUNCTIONS]


def test_history_is_followed_through_renames_failures_and_losses(client, tmp_path):
    card = write_clips(tmp_path / "CARD", "old.mov", "Sc\u00e8ne.mov", "lost.mov")
    add_generation(card, *(format_hash(card, path.name) for path in card.iterdir()))
    (card / "Sc\u00e8ne.mov").rename(card / "Sce\u0300ne.mov")
    (card / "old.mov").rename(card / "new.mov")
    add_generation(
        card,
        format_hash(card, "new.mov", "md5", "verified", "<previousPath>old.mov</previousPath>"),
    )
    assert client.run_command("put", card, "--verify")["mhl_verified_count"] == 3

    (card / "lost.mov").unlink()
    assert list_differences(client, card) == ["lost.mov"]
    assert list_differences(client, card, "--exclude", "lost.mov") == []
    add_generation(card, format_hash(write_clips(card, "lost.mov"), "lost.mov", "md5", "failed"))
    assert list_differences(client, card) == ["lost.mov"]


@pytest.mark.parametrize("ending", ["</hashlist>\n", ""])
def test_altered_history_denies_verdict(client, tmp_path, ending):
    card = write_clips(tmp_path / "CARD", "clip.mov")
    path = add_generation(card, format_hash(card, "clip.mov"))
    path.write_text(path.read_text().replace("</hashlist>", ending))
    result = client.try_command("put", card, "--verify").output
    assert result["link"] and not result["safe_to_erase"]
    assert path.name in result["error"]["message"]


def test_get_extends_nested_histories(client, tmp_path):
    card = write_clips(tmp_path / "A001", "clip.mov", size=2 * MIB + 1)
    add_generation(card, format_hash(card, "clip.mov", "md5"))
    client.run_command("put", card, "--into", "Film")
    copy = tmp_path / "copy"
    client.run_command("get", "Film", copy, "--mhl")
    sound = write_clips(tmp_path / "Sound", "<a&b>.wav", "bell\a.wav", ".DS_Store")
    client.run_command("put", sound, "--into", "Film")
    outcome = client.try_command("get", "Film", copy, "--update", "--mhl")
    assert outcome.require_success()["mhl_verified_count"] == 1
    assert "bell" in outcome.stderr

    card_generations = read_generations(copy / "A001")
    assert [list_actions(item)["clip.mov"] for item in card_generations] == [
        "original",
        "verified",
        "verified",
    ]
    _, project = read_generations(copy)
    assert list_actions(project) == {"Sound/<a&b>.wav": "original"}
    assert project.findtext(".//{*}xxh64") == xxhash.xxh64_hexdigest(
        (sound / "<a&b>.wav").read_bytes()
    )
    ((path, c4),) = project.find("{*}references")
    assert path.text.startswith("A001/ascmhl/0003_A001_")
    assert c4.text == compute_c4((copy / path.text).read_bytes())
    assert client.run_command("put", copy, "--verify")["mhl_verified_count"] == 2


@pytest.mark.parametrize("options", [(), ("--include", "*.mov")])
def test_get_records_clip_that_was_damaged_before_its_upload(client, tmp_path, options):
    card = write_clips(tmp_path / "CARD", "clip.mov")
    add_generation(card, format_hash(card, "clip.mov"))
    client.run_command("put", write_clips(card, "clip.mov"))
    outcome = client.try_command("get", "CARD", tmp_path / "copy", "--mhl", *options)
    assert (outcome.exit_status, outcome.get_error_code()) == (1, "hash_mismatch")
    assert list_actions(read_generations(tmp_path / "copy")[-1]) == {"clip.mov": "failed"}


def test_get_keeps_and_applies_ignore_patterns(client, tmp_path):
    paths = ("clip.mov", "A/Proxy/1.mp4", "Proxy/1.mp4", "A/grade.RMD")
    card = write_clips(tmp_path / "CARD", *paths)
    patterns = [".DS_Store", "ascmhl", "*.RMD", "Proxy/*.mp4"]
    add_generation(card, format_hash(card, "clip.mov"), ignored=patterns)
    client.run_command("put", card, "--into", "Film")
    client.run_command("get", "Film", tmp_path / "copy", "--mhl")
    generation = read_generations(tmp_path / "copy/CARD")[-1]
    assert [item.text for item in generation.iterfind(".//{*}pattern")] == patterns
    assert list_actions(generation) == {"clip.mov": "verified", "A/Proxy/1.mp4": "original"}


def test_history_without_chain_file_denies_verdict(client, tmp_path):
    card = write_clips(tmp_path / "CARD", "clip.mov")
    add_generation(card, format_hash(card, "clip.mov"))
    (card / "ascmhl/ascmhl_chain.xml").unlink()
    assert client.try_command("put", card, "--verify").get_error_code() == "corrupt_data"


def test_referenced_card_may_be_renamed_but_not_lose_its_history(client, tmp_path):
    card, copy = write_clips(tmp_path / "day/A001", "clip.mov"), tmp_path / "copy"
    add_generation(card, format_hash(card, "clip.mov"))
    client.run_command("get", client.run_command("put", card.parent)["link"], copy, "--mhl")
    (copy / "A001").rename(copy / "A")
    assert list_differences(client, copy) == []
    (copy / "A/ascmhl").rename(tmp_path / "history")
    (path,) = list_differences(client, copy)
    assert path.startswith("A001/ascmhl/0002_")


def test_listed_symbolic_link_is_judged_by_its_target(client, tmp_path):
    card = write_clips(tmp_path / "CARD", "a.mov", "other.mov")
    add_generation(card, format_hash(card, "a.mov", "md5"))
    (card / "a.mov").rename(card / "moved.mov")
    for target, expected in (("moved.mov", []), ("other.mov", ["other.mov"]), ("none", ["a.mov"])):
        (card / "a.mov").unlink(missing_ok=True)
        (card / "a.mov").symlink_to(target)
        assert list_differences(client, card) == expected


def test_get_names_listed_clip_that_the_upload_lacks(client, tmp_path):
    card = write_clips(tmp_path / "CARD", "a.mov", "b.wav")
    add_generation(card, format_hash(card, "a.mov"), format_hash(card, "b.wav"))
    client.run_command("put", card, "--exclude", "b.wav")
    client.run_command("get", "CARD", tmp_path / "clips", "--mhl", "--include", "*.mov")
    outcome = client.try_command("get", "CARD", tmp_path / "copy", "--mhl")
    assert outcome.get_error_code() == "hash_mismatch"
    assert [item["path"] for item in outcome.output["differences"]] == ["b.wav"]


def test_update_refuses_chain_that_lacks_a_generation_of_the_upload(client, tmp_path):
    card, copy = write_clips(tmp_path / "CARD", "a.mov"), tmp_path / "copy"
    add_generation(card, format_hash(card, "a.mov"))
    client.run_command("get", client.run_command("put", card)["link"], copy)
    add_generation(card, format_hash(card, "a.mov", action="verified"))
    outcome = client.try_command("get", client.run_command("put", card)["link"], copy, "--update")
    assert [item["path"] for item in outcome.output["failures"]] == ["ascmhl/ascmhl_chain.xml"]


def test_unchecked_clip_is_neither_safe_nor_damaged(client, tmp_path):
    card = write_clips(tmp_path / "A001", "a.mov")
    entry = "<hash><file>a.mov</file><size>1000</size><crc32>352441c2</crc32></hash>"
    (card / "A001.mhl").write_text(f'<hashlist version="1.1">{entry}</hashlist>')
    result = client.try_command("put", card, "--verify", "--into", "Film").output
    assert (result["safe_to_erase"], result["erase_check"]) == (False, "not_checked")
    assert (result["error"]["code"], result["differences"]) == ("not_checked", [])
    assert [item["path"] for item in result["unchecked_paths"]] == ["a.mov"]
    assert result["path"] == "A001"
    get = ("get", "Film", tmp_path / "copy", "--mhl", "--include", "*.mov")
    assert client.try_command(*get).get_error_code() == "not_checked"
    verify = ("verify", "Film/A001", "--source", card, "--retry-for", "1m")
    assert client.run_command(*verify, "--exclude", "A001.mhl")["erase_check"] == "passed"

    write_clips(card, "a.mov", size=10)
    result = client.try_command("put", card, "--verify", "--into", "Film").output
    assert (result["erase_check"], result["path"]) == ("failed", "A001 (unverified)")


def test_grouped_entry_of_upper_case_list_is_checked(client, tmp_path):
    card = write_clips(tmp_path / "A001", "a.mov", "b.mov")
    first, second = (
        f"<hashes><hash><file>{name}</file><size>{size}</size><null/></hash></hashes>"
        for name, size in [("a.mov", 1000), ("b.mov", 2000)]
    )
    (card / "A001.MHL").write_text(f'<hashlist version="1.1">{first}{second}</hashlist>')
    result = client.try_command("put", card, "--verify").output
    outcome = client.try_command("get", "A001", tmp_path / "copy", "--mhl", "--include", "*.mov")
    paths = [item["path"] for item in result["differences"]]
    assert (paths, outcome.get_error_code()) == (["b.mov"], "hash_mismatch")
