"""The status page, in headless Chromium."""

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import wait_until

pytestmark = pytest.mark.settings(catalog_members=1)

HOSTILE_USER = "<img src=x onerror=document.title='user'>"
HOSTILE_PATH = "/\"'><svg onload=document.title='path'>&amp;"


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    for argument in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--disable-background-networking",
                     "--no-proxy-server", "--window-size=1280,1000"):
        options.add_argument(argument)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield driver


def read_text(browser, selector):
    """Atomic, unlike find_element followed by a read, between which the page can refresh."""
    return browser.execute_script("const element = document.querySelector(arguments[0]);"
                                  "return element.checkVisibility() ? element.innerText : '';", selector)


def count_elements(browser, selector):
    return len(browser.find_elements(By.CSS_SELECTOR, selector))


def test_page_asks_for_a_token(shared_cluster, browser):
    browser.get(shared_cluster.endpoints[0] + "/ui")
    assert "fta.admin" in read_text(browser, "#login") and read_text(browser, "main") == ""
    browser.find_element(By.ID, "token").send_keys(shared_cluster.create_token("eve", "storage.read:/") + "\n")
    wait_until(lambda: "could not be read" in read_text(browser, "#error") and read_text(browser, "#login"))
    assert read_text(browser, "main") == ""
    browser.find_element(By.ID, "token").send_keys(shared_cluster.admin_token + "\n")
    wait_until(lambda: "pool-1" in read_text(browser, "#pools"))
    assert read_text(browser, "#error") == ""


def test_page_shows_the_cluster_and_hostile_names_as_text(shared_cluster, browser):
    cluster = shared_cluster
    token = cluster.create_token(HOSTILE_USER, "storage.modify:/", "storage.stage:/")
    for path in (HOSTILE_PATH, "/recalled"):
        cluster.write_file(path, bytes(1_000_000))
    cluster.evict([HOSTILE_PATH, "/recalled"])
    cluster.run_fta("drive", "down", "--all")
    cluster.write_file("/waiting", bytes(3_000_000))
    cluster.stage(["/recalled"], token=token)
    cluster.delete(HOSTILE_PATH, token=token)

    origin = cluster.endpoints[1]
    browser.get(f"{origin}/ui#token={cluster.admin_token}")
    wait_until(lambda: "to reclaim 2 MB" in read_text(browser, "#tape"))
    assert browser.current_url == origin + "/ui"
    wait_until(lambda: "needed 6 MB" in read_text(browser, "#buffer"))
    assert "Unarchived\n3 MB" in read_text(browser, "#buffer")
    assert HOSTILE_USER in read_text(browser, "#queues")
    assert HOSTILE_USER in read_text(browser, "#deletes") and HOSTILE_PATH in read_text(browser, "#deletes")
    assert (browser.title, count_elements(browser, "img, [onload], [onerror]")) == ("FTA status", 0)
    assert (count_elements(browser, ".drive.down"), count_elements(browser, "#traffic polyline")) == (4, 2)
    samples = cluster.request("POST", "/api/admin/get_traffic", json={}).json()["samples"]
    assert [sum(sample[key] for sample in samples) for key in ("ingested_bytes", "drained_bytes")] == [5e6, 2e6]

    cluster.run_fta("drive", "up", "--all")
    wait_until(lambda: "Every queue is empty" in read_text(browser, "#queues"))
    resources = browser.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert all(url.startswith(origin + "/") for url in resources)
    assert browser.get_log("browser") == []
