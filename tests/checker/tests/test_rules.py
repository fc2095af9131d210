"""The checker's own versions of the documented rules, against brute force and the docs' tables."""

from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest

from checker.check_result import CheckResult
from checker.checks.prices import compute_price, list_agreed_prices
from checker.placement import CANDIDATE_COUNT, Layout, Placement
from checker.record import Parameters
from checker.report import expand_check_names
from checker.series import Series
from checker.statements import Attestation
from checker.storm_metrics import list_rate_ratios
from testbed.scenario import load_scenario

SCENARIOS = Path(__file__).parents[2] / "scenarios"
PARAMETERS = Parameters(b"", b"", 5, 2, 16, Layout(0, 16), 100, 1000, "node")


@pytest.mark.parametrize("node_count", [1, 10, 500])
@pytest.mark.parametrize("layout", [Layout(0, 16), Layout(3, 64)])
def test_ranking_equals_brute_force(node_count, layout):
    random = Random(node_count)
    counts = {random.randbytes(32).hex(): random.randint(1, 16) for _ in range(node_count)}
    positions = {
        i: [
            p for b in range(layout.slot_count // 16) for p in layout.compute_positions(i, count, b)
        ]
        for i, count in counts.items()
    }
    placement = Placement(counts, layout)
    for key in (0, 2**64 - 1, *(random.getrandbits(64) for _ in range(50))):
        distances = sorted((min(p ^ key for p in own), i) for i, own in positions.items())
        assert placement.rank_nodes(key) == [i for _, i in distances[:CANDIDATE_COUNT]]


@pytest.mark.parametrize("path", sorted(SCENARIOS.glob("*.toml")), ids=lambda path: path.stem)
def test_every_scenario_requires_existing_checks(path):
    assert "resources.exits" in expand_check_names(load_scenario(path).required_checks)


def test_price_curve():
    prices = [compute_price(PARAMETERS, fullness) for fullness in (0, 0.49, 0.5, 0.75, 0.95, 1)]
    assert prices == [100, 100, 136, 424, 1000, 1000]


def test_agreed_price_is_third_lowest_of_signers_that_list_each_other():
    prices = {"a": 100, "b": 136, "c": 244, "d": 424, "e": 1000}
    quotes = [Attestation("", i, price, frozenset(prices)) for i, price in prices.items()]
    outsider = Attestation("", "f", 100, frozenset("abcdf"))
    assert list_agreed_prices(PARAMETERS, [outsider, *quotes]) == {244}
    assert list_agreed_prices(PARAMETERS, [outsider, *quotes[:2]]) == set()
    assert list_agreed_prices(PARAMETERS, [quotes[0]] * 3) == set()


def test_series_lists_every_value_of_an_interval():
    series = Series("a")
    for time_s, value in ((1, "b"), (2, "b"), (3, "c")):
        series.append(time_s, value)
    assert series.get_value(1) == "b"
    assert series.list_values(1.5, 2.5) == ["b"]
    assert series.list_values(0, 3) == ["a", "b", "c"]


def test_check_without_cases_is_not_a_pass():
    assert CheckResult().status == "not_exercised"
    assert CheckResult(case_count=9, undecided_count=1).status == "undecided"


def test_rate_ratio_leaves_out_the_ramp_up_and_uploads_that_began_in_the_storm():
    puts = [
        {"upload": "early", "started": 0, "elapsed_s": 200},
        {"upload": "late", "started": 110, "elapsed_s": 90},
    ]
    saved_events = [
        {"upload": put["upload"], "t": time_s, "bytes": 100 if time_s <= 100 else 60}
        for put in puts
        for time_s in range(put["started"] + 15, 201)
    ]
    record = SimpleNamespace(get_events=lambda _: saved_events, list_commands=lambda _: puts)
    assert list(list_rate_ratios(record, begin_s=100, end_s=300)) == [0.6]
