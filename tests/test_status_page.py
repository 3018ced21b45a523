"""The status page in a real browser, and the requests that it rests on."""

import os
import re
import signal

import numpy as np
import pytest
from selenium.common import JavascriptException

import harrow

from .browser import browser
from .calls import CALLS
from .support import PATIENCE_SECONDS, SANITIZED, eventually, request, submit_endless_job

MARKUP = "<img src=x onerror=alert(1)><b>bold</b>"


@pytest.fixture(scope="module")
def chromium():
    with browser() as page:
        yield page


@pytest.fixture
def page(chromium):
    yield chromium
    assert not chromium.errors()
    chromium.driver.get("about:blank")


def url_of(cluster: harrow.LocalCluster, node: int = 0) -> str:
    return f"https://{cluster.addresses[node]}/"


def finished_job(client: harrow.Client, **options) -> harrow.Job:
    job = client.submit([np.ones(2), np.ones(2)], ["a", "a"], "", **options)
    job.result(PATIENCE_SECONDS)
    return job


def test_without_a_good_token_the_page_shows_nothing(cluster, page):
    page.open(url_of(cluster), "a-guess")
    page.wait_for("#trouble", "token is unknown")
    assert page.texts("#sign-in") and not page.texts("#cluster")

    for path in ("/page/..%2f..%2fadmin.token", "/page/page.cc"):
        assert request(cluster, "GET", path, headers={}).status_code == 404
    assert request(cluster, "GET", "/v1/usage?nodes=n00", headers={}).status_code == 401


def test_the_page_asks_only_its_node_and_keeps_the_token_out_of_addresses(cluster, page):
    page.open(url_of(cluster, 7), cluster.token)
    page.wait_for(".tile", "13 / 13")
    assert len(page.texts("button.node.voter")) == 5
    page.click("[data-node=n03]")
    assert re.search(r"[\d.]+ MiB of 64 MiB", page.wait_for("#nodes .details", " free of "))
    for url in page.requested_urls():
        assert url.startswith(url_of(cluster, 7)) and cluster.token not in url

    page.click("#sign-out")
    page.wait_for("#sign-in")
    assert page.driver.execute_script("return sessionStorage.length") == 0


def test_markup_in_a_name_is_shown_as_text(cluster, client, page):
    job = finished_job(client, name=MARKUP)
    page.open(url_of(cluster), cluster.token)
    page.wait_for(f".line[data-job={job.id}]", MARKUP)
    assert not page.driver.find_elements("css selector", "main img")
    with pytest.raises(JavascriptException, match="TrustedHTML"):
        page.driver.execute_script("document.body.innerHTML = arguments[0]", MARKUP)
    page.errors()


def test_a_job_shows_its_answer_even_beyond_the_range_of_a_double(cluster, client, page):
    answers = {
        "-0.125": ([np.array(-0.125)], [()], ()),
        "1.5 \N{MINUS SIGN} 2i": ([np.array(1.5 - 2j)], [()], ()),
        "2.5e+900i": ([np.array(x) for x in (1e300, 1e300, 2.5e300j)], [()] * 3, ()),
        "array of 2 \N{MULTIPLICATION SIGN} 3": ([np.ones((2, 3))], ["ab"], "ab"),
    }
    jobs = {text: client.submit(*network, owner="ada") for text, network in answers.items()}
    page.open(url_of(cluster), client.issue_token("ada").token)
    for text, job in jobs.items():
        assert page.wait_for(f".line[data-job={job.id}] .answer") == text


def test_the_jobs_of_a_sweep_share_a_row_until_it_is_opened(cluster, client, page):
    for name in ["other", *(f"ising-h={step / 4 - 1}" for step in range(10))]:
        finished_job(client, name=name, owner="lars")
    page.open(url_of(cluster), client.issue_token("lars").token)
    assert "10 done" in page.wait_for(".sweep", "ising-h=*")
    assert page.texts(".job b") == ["other"]

    page.click(".sweep .line")
    page.click(".sweep .more")
    assert page.texts(".sweep .answer") == ["2"] * 10


def test_the_parts_of_an_observable_are_one_row_without_a_value(cluster, client, page):
    for name in ["energy-1 (part)"] * 3 + ["energy-2 (part)"]:
        finished_job(client, name=name, owner="mira")
    page.open(url_of(cluster), client.issue_token("mira").token)
    assert "3 parts" in page.wait_for(".sweep", "energy-1")
    assert sorted(page.texts(".sweep b")) == ["energy-1", "energy-2"]

    page.click(".sweep .line")
    assert page.wait_for(".sweep .job", "(part)") and not page.texts(".answer")


@pytest.mark.parametrize(
    ("kind", "shown"),
    [("evolve", "means, which Python"), ("echo", "array of 4"), ("logarithm", "none of its own")],
)
def test_no_number_is_shown_that_is_not_the_answer(cluster, client, page, kind, shown):
    CALLS[kind](client=client, owner=kind)
    page.open(url_of(cluster), client.issue_token(kind).token)
    page.wait_for(".job .line", "done")
    assert all(text.startswith(shown) for text in page.texts(".answer"))
    page.click(".job .line")
    assert re.search(rf"Answer\s+{shown}", page.wait_for(".job .details"))


def test_a_user_sees_only_their_own_jobs_until_their_token_is_revoked(cluster, client, page):
    finished_job(client, name="of-grace", owner="grace")
    other = submit_endless_job(client, name="of-emmy", owner="emmy")
    issued = client.issue_token("grace")
    page.open(url_of(cluster), issued.token)
    page.wait_for("#jobs", "of-grace")
    page.wait_for("button.node.busy.foreign")
    other.cancel()
    assert "emmy" not in page.driver.page_source and other.id not in page.driver.page_source

    client.revoke_token(issued.id)
    page.wait_for("#sign-in")
    assert "of-grace" not in page.driver.page_source


def test_a_list_since_a_time_has_new_and_unfinished_jobs(cluster, client):
    old, endless = finished_job(client), submit_endless_job(client)
    eventually(lambda: endless.status().steps_done)
    since = request(cluster, "GET", "/v1/health").json()["time"]
    jobs = request(cluster, "GET", f"/v1/jobs?since={since}&brief=true").json()["jobs"]
    endless.cancel()
    listed = {job["id"]: job for job in jobs}
    assert old.id not in listed
    assert listed[endless.id]["gangs"] == []
    assert listed[endless.id]["accepted_at"] <= listed[endless.id]["started_at"] <= since

    new = finished_job(client)
    jobs = request(cluster, "GET", f"/v1/jobs?since={since}").json()["jobs"]
    assert new.id in {job["id"] for job in jobs}


def test_only_a_few_nodes_may_be_asked_for_their_usage_at_once(cluster):
    def usage(names):
        return request(cluster, "GET", "/v1/usage", params={"nodes": ",".join(names)})

    [answer] = eventually(lambda: usage(["n01", "stranger"]).json().get("usage"))
    assert answer["id"] == "n01"
    assert SANITIZED or 2**20 < answer["memory_used"] < 64 * 2**20
    assert usage(f"n{number}" for number in range(17)).status_code == 400


def test_an_open_page_follows_jobs_and_failing_nodes_over_tls(page):
    with harrow.LocalCluster(nodes=8, memory="64MiB", checkpoint_seconds=1, tls=True) as cluster:
        client = cluster.client()
        page.open(f"https://{cluster.addresses[7]}/", cluster.token)
        page.wait_for("#jobs", "No jobs")

        job = submit_endless_job(client, name="endless", gang_size=7)
        page.wait_for(".job.running", "endless")
        page.click(f".line[data-job={job.id}]")
        assert "7 nodes" in page.wait_for(".job .details", "checkpoint at")
        assert page.texts(f".row[data-job={job.id}] .running")

        eventually(lambda: job.status().steps_done)
        page.wait_for(".job .timing", " left")
        nodes = client.nodes()
        os.kill(next(node for node in reversed(nodes[:7]) if node.jobs).pid, signal.SIGKILL)
        page.wait_for(".job", " recover")
        page.wait_for(".tile", "1 down")
        assert len(page.texts("button.node.down")) == 1

        job.cancel()
        page.wait_for(".job.cancelled", "endless")

        os.kill(nodes[7].pid, signal.SIGKILL)
        page.wait_for("#trouble", "does not answer")
        assert page.texts("main.stale") and page.texts("#trouble a")
