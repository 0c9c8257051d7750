"""The console in Chromium. Unlike the rest of the harness, this needs Selenium."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from selenium import webdriver
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.program import wait_until


class Page:
    def __init__(self, driver: Any):
        self.driver = driver

    def find(self, selector: str) -> Any:
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def type(self, selector: str, text: str) -> None:
        self.find(selector).clear()
        self.find(selector).send_keys(text)

    def text(self, selector: str) -> str:
        script = "return document.querySelector(arguments[0])?.innerText ?? ''"
        return str(self.driver.execute_script(script, selector))

    def point_at(self, selector: str, share: float) -> Any:
        """Mouse actions that begin this far across an element; finish them with `perform`."""
        element = self.find(selector)
        offset = round((share - 0.5) * element.size["width"])
        return ActionChains(self.driver).move_to_element_with_offset(element, offset, 0)

    def wait_for(self, selector: str, text: str) -> None:
        def shown() -> bool:
            assert text in (seen := self.text(selector)), seen
            return True

        wait_until(shown, f"'{text}' in {selector}", 90)


@contextlib.contextmanager
def open_page(downloads: Path) -> Iterator[Page]:
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    quiet = "quic background-networking component-update sync gpu".split()
    for flag in [
        "headless",
        "no-first-run",
        "window-size=1400,900",
        *(f"disable-{q}" for q in quiet),
    ]:
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.add_experimental_option("prefs", {"download.default_directory": str(downloads)})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield Page(driver)


def open_data(page: Page, node: Any) -> None:
    """Signs in at an office node, and waits for the list of sensors."""
    page.driver.get(f"{node.http}/#token={node.token}")
    page.find("a[href='#data']").click()
    page.wait_for("#search-note", "found")
