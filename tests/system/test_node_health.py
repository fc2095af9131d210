"""What a node reports when the rest of the network is gone."""

import http.client
from contextlib import closing

from prometheus_client.parser import text_string_to_metric_families
from selenium.webdriver.common.by import By

from harness.devnet import run_devnet
from harness.network import fetch_text
from harness.node_process import prepare_extra_node
from harness.programs import wait_until


def count_problems(node):
    families = text_string_to_metric_families(fetch_text(f"{node.status_url}/metrics"))
    (family,) = (family for family in families if family.name == "larkspur_node_problems")
    return family.samples[0].value


def fetch_health(node):
    address = node.status_url.removeprefix("http://")
    with closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("GET", "/healthz")
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_every_report_shows_the_loss_of_all_peers_and_of_the_ledger(browser, tmp_path):
    with run_devnet(tmp_path / "net", 3) as devnet, prepare_extra_node(devnet, tmp_path) as node:
        node.start()
        node.wait_for_state("active")
        wait_until(lambda: count_problems(node) == 0, 60, "no problem")
        assert fetch_health(node) == (200, "ok\n")

        devnet.run_command("down")
        node.wait_for_status(lambda status: status["peer_count"] == 0, "no peer")
        node.wait_for_status(lambda status: status["earned_amount"] is None, "no earnings")
        outcome = node.try_command("doctor")
        verdicts = {check["check"]: check["verdict"] for check in outcome.output["checks"]}
        assert (verdicts["reachability"], verdicts["ledger"]) == ("failed", "warning")
        assert outcome.exit_status != 0
        assert count_problems(node) == 2
        status, reason = fetch_health(node)
        assert status == 503
        assert reason.startswith("reachability: ")

        browser.get(node.status_url)
        banner = browser.find_element(By.ID, "banner")
        wait_until(lambda: "reduces or ends its earnings" in banner.text, 30, "the dashboard warns")
        assert "ledger does not answer" in banner.text
