"""The daemon's pages in a browser."""

import json
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from selenium.common import NoAlertPresentException, StaleElementReferenceException
from selenium.webdriver import Chrome, Keys
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement
from selenium.webdriver.support.wait import WebDriverWait

from harness.devnet import Client
from harness.upload_queue import DaemonApi


@dataclass
class Pages:
    """Operates the pages by keyboard only."""

    browser: Chrome
    client: Client
    api: DaemonApi

    def wait_until(self, condition: Callable[[Chrome], Any]) -> Any:
        wait = WebDriverWait(self.browser, 60, 0.1, [StaleElementReferenceException])
        try:
            return wait.until(condition)
        except Exception as error:
            raise AssertionError(self.browser.find_element(By.TAG_NAME, "body").text) from error

    def find_visible(self, path: str) -> Any:
        def find_element(browser: Chrome) -> WebElement | None:
            elements = browser.find_elements(By.XPATH, path)
            return next(
                (item for item in elements if item.is_displayed() and item.is_enabled()), None
            )

        return self.wait_until(find_element)

    def wait_for_text(self, text: str) -> Any:
        return self.find_visible(f"//*[text()[contains(., {json.dumps(text)})]]")

    def press_button(self, label: str, row: str = "") -> None:
        scope = f"//li[contains(., {json.dumps(row)})]" if row else ""
        path = f"{scope}//*[self::button or self::a][. = {json.dumps(label)}]"
        self.find_visible(path).send_keys(Keys.ENTER)

    def type_text(self, name: str, text: str, container: str = "main") -> None:
        field = self.find_visible(f"//{container}//*[@name = '{name}']")
        field.clear()
        field.send_keys(text)

    def choose_path(self, label: str, path: Path, row: str = "") -> None:
        self.press_button(label, row)
        # The typed path replaces the selected one.
        self.find_visible("//*[@id = 'picker']//input").send_keys(f"{path}{Keys.ENTER}")
        self.wait_until(lambda browser: not browser.find_element(By.ID, "picker").is_displayed())

    def read_text(self) -> str:
        return self.browser.find_element(By.TAG_NAME, "body").text

    def accept_alert(self) -> str:
        wait = WebDriverWait(self.browser, 60, 0.1, [NoAlertPresentException])
        alert = wait.until(lambda browser: browser.switch_to.alert)
        text = str(alert.text)
        alert.accept()
        return text

    def check_width(self) -> None:
        root = self.browser.find_element(By.TAG_NAME, "html")
        assert root.get_property("scrollWidth") == root.get_property("clientWidth")
        for table in self.browser.find_elements(By.XPATH, "//*[table]"):
            assert table.get_property("scrollWidth") == table.get_property("clientWidth")
