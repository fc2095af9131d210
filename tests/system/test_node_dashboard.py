"""The dashboard, in Chromium."""

from selenium.webdriver.common.by import By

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
