"""Debian's Chromium, without a window, on a cluster's status page."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from selenium import webdriver
from selenium.common import WebDriverException

from .support import eventually

FLAGS = [
    "--headless",
    "--no-sandbox",  # It needs privileges that containers lack, and only our own page is opened.
    "--disable-dev-shm-usage",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
    "--window-size=1360,1000",
]


class Page:
    """Reads and clicks by script, since a refresh may replace an element at any time."""

    def __init__(self, driver: webdriver.Chrome):
        self.driver = driver

    def open(self, url: str, token: str) -> None:
        self.driver.get(url)
        self.driver.execute_script("sessionStorage.clear()")
        self.driver.refresh()
        self.driver.find_element("id", "token").send_keys(token + "\n")

    def texts(self, selector: str) -> list[str]:
        """Of the visible elements that match."""
        script = """return [...document.querySelectorAll(arguments[0])]
            .filter((found) => found.checkVisibility()).map((found) => found.innerText)"""
        return self.driver.execute_script(script, selector)

    def wait_for(self, selector: str, part: str = "") -> str:
        """Waits until such an element has `part` in its text, and returns that text."""

        def matches() -> list[str] | None:
            with suppress(WebDriverException):  # Signing out loads the page again.
                return [text for text in self.texts(selector) if part in text]

        return eventually(matches)[0]

    def click(self, selector: str) -> None:
        self.wait_for(selector)
        self.driver.execute_script("document.querySelector(arguments[0]).click()", selector)

    def requested_urls(self) -> list[str]:
        script = "return performance.getEntriesByType('resource').map((entry) => entry.name)"
        return [self.driver.current_url, *self.driver.execute_script(script)]

    def errors(self) -> list[str]:
        """Of scripts and of the security policy, since the last call."""
        log = self.driver.get_log("browser")
        return [entry["message"] for entry in log if entry["source"] != "network"]


@contextmanager
def browser() -> Iterator[Page]:
    program, driver_program = shutil.which("chromium"), shutil.which("chromedriver")
    assert program and driver_program, "run tools/install-packages chromium chromium-driver"
    options = webdriver.ChromeOptions()
    options.binary_location = program
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    for flag in FLAGS:
        options.add_argument(flag)
    with webdriver.Chrome(options, webdriver.ChromeService(driver_program)) as driver:
        yield Page(driver)
