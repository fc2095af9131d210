"""The dashboard, in Chromium."""

import os
import signal
import time

from selenium.webdriver.common.by import By

from harness.devnet import run_devnet
from harness.programs import wait_until


def wait_for_text(browser, element_id, text):
    element = browser.find_element(By.ID, element_id)
    wait_until(lambda: text in element.text, 60, f"#{element_id} contains {text}")


def test_dashboard_follows_the_node(browser, node):
    node.start()
    node_id = node.wait_for_state("active")["node_id"]
    browser.get(node.status_url)
    wait_for_text(browser, "state", "Active")
    wait_for_text(browser, "node-id", node_id)
    wait_for_text(browser, "stored-detail", "of 1 GiB")
    wait_for_text(browser, "audits-detail", "0 failed")
    wait_for_text(browser, "details", "16 active")
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#stored-chart .curve"), 60, "a plot")

    day_button = browser.find_element(By.CSS_SELECTOR, "[data-seconds='86400']")
    day_button.click()
    assert day_button.get_attribute("aria-pressed") == "true"
    assert browser.get_log("browser") == []

    node.stop()
    wait_for_text(browser, "state", "Offline")


def test_selection_survives_refreshes(browser, node):
    node.start()
    node.wait_for_state("active")
    browser.get(node.status_url)
    wait_for_text(browser, "audits-detail", "0 failed")
    account = browser.execute_script(
        "getSelection().selectAllChildren(document.querySelector('#details div:last-child dd'));"
        "return getSelection().toString()"
    )
    details = browser.find_element(By.ID, "details")
    previous_text = details.text
    wait_until(lambda: details.text != previous_text, 90, "the details are refreshed")
    assert len(account) > 20
    assert browser.execute_script("return getSelection().toString()") == account


def test_isolated_node_is_not_said_to_earn_nothing(browser, tmp_path):
    with run_devnet(tmp_path / "network", 3, group_size=3, standby_count=0) as network:
        first, *others = network.list_nodes()
        for other in others:
            os.kill(other["pid"], signal.SIGTERM)
        browser.get(first["status_url"])
        banner = browser.find_element(By.ID, "banner")
        wait_until(lambda: banner.get_attribute("data-verdict") == "failed", 180, "a failed check")
        assert "reduces or ends its earnings" in banner.text
        assert "earns nothing" not in banner.text


def test_traffic_chart_has_a_gap_for_an_outage(browser, node):
    outage_s = 6
    node.start()
    node.wait_for_state("active")
    time.sleep(2)
    node.stop()
    time.sleep(outage_s)
    node.start()
    node.wait_for_state("active")
    time.sleep(1)
    browser.get(node.status_url)
    script = (
        "return [...document.querySelectorAll('#traffic-chart .curve.series-0')]"
        ".map((curve) => [curve.getBBox().x, curve.getBBox().x + curve.getBBox().width])"
    )
    wait_until(lambda: len(browser.execute_script(script)) == 2, 15, "the chart has two curves")
    (_, first_end), (second_start, _) = browser.execute_script(script)
    assert second_start - first_end > 20
