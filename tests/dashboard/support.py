"""Starts browsers and reads the page."""

import json
import os
import shutil
import subprocess
import sys
from contextlib import contextmanager

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from cerise.identity.tokens import TokenRole
from tests.support.clusters import issue_test_token, wait_until


@contextmanager
def run_dashboard(directory):
    arguments = ["dashboard", "--cluster", str(directory), "--port", "0", "--format", "json"]
    with subprocess.Popen(
        [sys.executable, "-m", "cerise", *arguments], stdout=subprocess.PIPE
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def read_url(server):
    return json.loads(server.stdout.readline())["url"]


def open_page(browser, cluster, url):
    browser.get(f"{url}#token={issue_test_token(cluster, TokenRole.VIEWER)}")


def get_text(browser, element_id):
    return " ".join(browser.find_element(By.ID, element_id).text.split())


def write_min_free_disk(cluster, name, min_free_disk_mib):
    path = cluster.get_node_directory(name).settings_path
    settings = json.loads(path.read_text()) | {"min_free_disk_mib": min_free_disk_mib}
    path.write_text(json.dumps(settings))


def set_min_free_disk(cluster, names, min_free_disk_mib):
    for name in names:
        write_min_free_disk(cluster, name, min_free_disk_mib)
        cluster.restart_node(name)


def start_firefox():
    browser_path = shutil.which("firefox-esr") or shutil.which("firefox")
    driver_path = shutil.which("geckodriver")
    if browser_path is None or driver_path is None:
        pytest.skip("firefox and geckodriver are not on PATH")
    options = webdriver.FirefoxOptions()
    options.binary_location, options.enable_bidi = browser_path, True
    options.add_argument("-headless")
    return webdriver.Firefox(options, webdriver.FirefoxService(driver_path))


def start_chromium():
    browser_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    if browser_path is None or driver_path is None:
        pytest.skip("chromium and chromedriver are not on PATH")
    options = webdriver.ChromeOptions()
    options.binary_location, options.enable_bidi = browser_path, True
    for name in (
        "headless",
        "disable-gpu",
        "disable-quic",
        "disable-background-networking",
        "disable-component-update",
    ):
        options.add_argument(f"--{name}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(options, webdriver.ChromeService(driver_path))


def wait_for_text(browser, element_id, text):
    wait_until(lambda: text in browser.find_element(By.ID, element_id).text)


def log_in(browser, token):
    wait_until(browser.find_element(By.ID, "token").is_displayed)
    browser.find_element(By.ID, "token").send_keys(token + Keys.ENTER)


def find_figure(browser, title):
    return browser.find_element(By.XPATH, f"//figure[contains(., '{title}')]")
