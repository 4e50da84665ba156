"""The dashboard in a real browser, against a real cluster."""

import json
import os
import shutil
import subprocess
import sys
import urllib.error
import urllib.request

import pytest
from selenium import webdriver
from selenium.webdriver.common.by import By

from cerise.identity.tokens import TokenRole
from tests.support.clusters import issue_test_token, run_cerise, wait_until
from tests.support.recovery import recover_north_from_backup


@pytest.fixture(scope="module")
def url(cluster):
    arguments = ["dashboard", "--cluster", str(cluster.path), "--port", "0", "--format", "json"]
    with subprocess.Popen(
        [sys.executable, "-m", "cerise", *arguments], stdout=subprocess.PIPE
    ) as process:
        try:
            yield json.loads(process.stdout.readline())["url"]
        finally:
            process.terminate()


@pytest.fixture
def browser():
    browser_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    if browser_path is None or driver_path is None:
        pytest.skip("chromium and chromedriver are not on PATH")
    options = webdriver.ChromeOptions()
    options.binary_location = browser_path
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
    with webdriver.Chrome(options, webdriver.ChromeService(driver_path)) as driver:
        yield driver


def wait_for_text(browser, element_id, text):
    wait_until(lambda: text in browser.find_element(By.ID, element_id).text)


def log_in(browser, token):
    wait_until(browser.find_element(By.ID, "token").is_displayed)
    browser.find_element(By.ID, "token").send_keys(token + "\n")


@pytest.mark.parametrize("headers", [{}, {"authorization": "Bearer a.b.c"}])
def test_state_needs_a_valid_token(url, headers):
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(urllib.request.Request(url + "state", headers=headers))


def test_login_refuses_a_site_token_and_logout_hides_the_figures(cluster, url, browser):
    browser.get(url)
    log_in(browser, issue_test_token(cluster))
    wait_for_text(browser, "login-error", "a site token cannot read this")
    assert not browser.find_element(By.TAG_NAME, "main").is_displayed()

    log_in(browser, issue_test_token(cluster, TokenRole.VIEWER))
    wait_for_text(browser, "summary", "3 of 3")
    browser.find_element(By.ID, "log-out").click()
    browser.refresh()

    wait_until(browser.find_element(By.ID, "token").is_displayed)
    assert not browser.find_element(By.TAG_NAME, "main").is_displayed()


def test_page_follows_a_booking_and_a_failure_and_loads_nothing_from_outside(cluster, url, browser):
    browser.get(f"{url}#token={issue_test_token(cluster, TokenRole.VIEWER)}")
    wait_for_text(browser, "lines", "0 of 400 MW")
    assert browser.current_url == url

    shift = [
        "--from",
        "north",
        "--to",
        "south",
        "--power",
        "300MW",
        "--start",
        "+10m",
        "--duration",
        "15m",
    ]
    run_cerise("shift", "request", "--cluster", cluster.path, *shift)
    wait_for_text(browser, "lines", "300 of 400 MW, 75%")
    wait_for_text(browser, "map", "75%")
    cluster.kill_node(cluster.wait_for_leader(0))
    wait_for_text(browser, "regions", "down")

    loaded = browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)"
    )
    assert loaded
    assert all(name.startswith(url) for name in loaded)
    assert browser.get_log("browser") == []


def test_page_marks_the_lines_of_a_recovered_region(cluster, url, browser, tmp_path):
    backup_path = tmp_path / "backup"
    run_cerise("node", "backup", cluster.get_node_directory("north-replica-0").path, backup_path)
    recover_north_from_backup(cluster, backup_path)

    browser.get(f"{url}#token={issue_test_token(cluster, TokenRole.VIEWER)}")

    wait_for_text(browser, "lines", "MW, unconfirmed")
    wait_for_text(browser, "map", "unconfirmed")
