#!/usr/bin/python3
"""Answers the product's command lines for the runner's tests. One directory holds all uploads."""

import http.server
import json
import shutil
import sqlite3
import sys
import time
from pathlib import Path
from typing import Any

WORDS = sys.argv[1:]
STORE = Path(sys.argv[0]).parent / "store"


def get_word_after(name: str, distance: int = 1) -> str:
    return WORDS[WORDS.index(name) + distance]


class StatusHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        responses: dict[str, Any] = {
            "/status?omit=positions": {
                "node_id": get_word_after("--listen"),
                "state_reason": str(time.time()),
                "position_count": 0,
            },
            "/peers": {"peers": [{"node_id": "ab", "endpoint": get_word_after("--advertise")}]},
            "/chunks": {"addresses": ["00" * 32, "ff" * 32]},
        }
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(responses.get(self.path, {"addresses": []})).encode())


def run_node() -> None:
    if "--behavior" in WORDS:
        sys.exit("simulated failure")
    (Path(get_word_after("--data-dir")) / "unsynced").write_text("written")
    print(f"evicting peer {'cd' * 32} at 127.0.0.9:1 reason=refused: no listener", flush=True)
    host, port = get_word_after("--status-listen").split(":")
    http.server.HTTPServer((host, int(port)), StatusHandler).serve_forever()


def run_ledger() -> None:
    directory = Path(get_word_after("--dir"))
    if "init" in WORDS:
        directory.mkdir()
        (directory / "network.json").write_text('{"network_id": "00", "ledger": {}}')
    elif "serve" in WORDS:
        sqlite3.connect(directory / "ledger.sqlite").execute("PRAGMA user_version = 1")
        time.sleep(3600)
    elif "deposit" in WORDS:
        STORE.with_name(f"{get_word_after('--reference')}.deposit").write_text(str(time.time()))
    print(json.dumps({"tokens": ["token"]}))


def save_upload() -> str:
    source = get_word_after("put")
    link = get_word_after("--name")
    crash_marker = STORE.with_name("crashed")
    if "crashing" in source and not crash_marker.exists():
        crash_marker.touch()
        time.sleep(3600)
    print("uploading", file=sys.stderr)
    if source == "-":
        # A repeated upload must not truncate the file under a reader.
        STORE.with_name(link).write_bytes(sys.stdin.buffer.read())
        STORE.with_name(link).replace(STORE / link)
    else:
        shutil.copytree(source, STORE / link)
    return link


def run_client() -> None:
    output: dict[str, Any] = {"account": "account"}
    if "init" in WORDS:
        Path(get_word_after("--home")).mkdir(exist_ok=True)
    elif "ls" in WORDS:
        output["entries"] = [{"name": path.name, "link": path.name} for path in STORE.iterdir()]
    elif "put" in WORDS:
        output["link"] = save_upload()
    elif "receipts" in WORDS:
        output["chunks"] = [
            {"address": byte * 32, "price": price, "receipts": []}
            for byte, price in (("00", 2), ("ff", 3))
        ]
    elif "get" in WORDS:
        shutil.copytree(STORE / get_word_after("get"), get_word_after("get", 2))
    elif "cat" in WORDS:
        content = (STORE / get_word_after("cat")).read_bytes()
        if "--offset" in WORDS:
            content = content[int(get_word_after("--offset")) :][: int(get_word_after("--length"))]
        sys.stdout.buffer.write(content)
        return
    print(json.dumps(output))


if __name__ == "__main__":
    programs = {"larkspur": run_client, "larkspur-ledger": run_ledger}
    programs.get(Path(sys.argv[0]).name, run_node)()
