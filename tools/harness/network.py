"""Loopback addresses, and HTTP requests that bypass any configured proxy."""

import json
import random
import urllib.request

from harness.programs import Json

_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def choose_loopback_addresses(count: int) -> list[str]:
    prefix = f"127.{random.randrange(200, 250)}.{random.randrange(256)}"
    return [f"{prefix}.{index + 1}" for index in range(count)]


def fetch_text(url: str) -> str:
    with _OPENER.open(url, timeout=30) as response:
        body: bytes = response.read()
    return body.decode()


def fetch_json(url: str) -> Json:
    document: Json = json.loads(fetch_text(url))
    return document
