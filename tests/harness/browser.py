"""Drives the console in headless Chromium."""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webelement import WebElement

from harness.concurrency import wait_until
from harness.local_cluster import LocalCluster

CHROMIUM_FLAGS = (
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--disable-dev-shm-usage",
    "--no-proxy-server", "--window-size=1400,1200",
)


class ConsolePage:
    def __init__(self, driver: webdriver.Chrome):
        self.driver = driver

    def find_element(self, selector: str) -> WebElement:
        wait_until(lambda: self.driver.find_elements(By.CSS_SELECTOR, selector))
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def read_texts(self, selector: str) -> list[str]:
        """Reads all matching elements at once, because a refresh replaces them."""
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)"
        return list(self.driver.execute_script(script, selector))

    def wait_for_text(self, selector: str, expected: str) -> None:
        wait_until(lambda: any(expected in text for text in self.read_texts(selector)))

    def submit_login(self, cluster: LocalCluster, user: str, password: str,
                     scheme: str = "http") -> None:
        self.driver.get(f"{scheme}://127.0.0.1:{cluster.get_node('coordinator-1')['http_port']}/")
        self.driver.execute_script("sessionStorage.clear()")
        self.driver.refresh()
        self.find_element("#login:not([hidden]) [name=user]").send_keys(user)
        self.find_element("[name=password]").send_keys(password)
        self.find_element("#login button").click()


@contextmanager
def open_console_page() -> Iterator[ConsolePage]:
    options = webdriver.ChromeOptions()
    options.accept_insecure_certs = True  # Each cluster has its own certificate authority.
    for flag in CHROMIUM_FLAGS + (("--no-sandbox",) if os.geteuid() == 0 else ()):
        options.add_argument(flag)
    driver_path = shutil.which("chromedriver")
    assert driver_path, "chromedriver is not in PATH; install the package chromium-driver"
    with webdriver.Chrome(service=Service(driver_path), options=options) as driver:
        yield ConsolePage(driver)
