"""A page of the queue tells a user nothing of another's jobs, however slowly it is made."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harrow

from .support import request, strip, submit
from .test_bounded_acceptance import user_of

JOBS_IN_ONE_READ = 128
LONGER_THAN_A_PAGE_MAY_TAKE = 0.55


def test_a_slow_page_of_the_queue_does_not_end_at_another_users_job():
    with harrow.LocalCluster(6, "64MiB", max_flops=1e3, instant_flops=0) as cluster:
        token = cluster.client().issue_token("ada").token
        ada, bob = harrow.connect(cluster.addresses, token), user_of(cluster, "bob")
        problem = strip(4, 8)

        def queue(client, count):
            with ThreadPoolExecutor(4) as pool:
                return set(pool.map(lambda _: submit(client, problem).id, range(count)))

        own = queue(ada, JOBS_IN_ONE_READ - 1)
        queue(bob, 2)
        nodes = cluster.layout["nodes"]
        place = next(place for place, node in enumerate(nodes) if not node["voter"])

        pid = int(Path(nodes[place]["pid_file"]).read_text())
        as_ada = {"Authorization": f"Bearer {token}"}

        def hold_up():
            for _ in range(5):
                time.sleep(0.1)
                os.kill(pid, signal.SIGSTOP)
                time.sleep(LONGER_THAN_A_PAGE_MAY_TAKE)
                os.kill(pid, signal.SIGCONT)

        with ThreadPoolExecutor(1) as pool:
            holding, pages = pool.submit(hold_up), []
            while not holding.done():
                path = "/v1/jobs?paged=true&brief=true&state=queued"
                pages.append(request(cluster, "GET", path, place, headers=as_ada).json())
            holding.result()
        assert any(page.get("jobs") for page in pages)
        assert {page["next"] for page in pages if page.get("next")} <= own
