"""Contracts tensor networks exactly: in one process, or on a cluster whose nodes fail.

>>> value = harrow.einsum("ab,bc->ac", a, b)
>>> with harrow.LocalCluster(nodes=32, memory="128MiB") as cluster:
...     result = cluster.client().submit(arrays, inputs, output).result()
"""

from .client import Client, connect
from .cluster import LocalCluster
from .embedded import Plan, contract, plan
from .equation import einsum
from .errors import HarrowError, Inexact, JobFailed, NotFound, Refused, Unauthorized, Unavailable
from .job import Job
from .records import GangStatus, IssuedToken, JobPlan, JobStatus, Node, Quota, Token
from .result import Result, Stats

__all__ = [
    "Client",
    "GangStatus",
    "HarrowError",
    "Inexact",
    "IssuedToken",
    "Job",
    "JobFailed",
    "JobPlan",
    "JobStatus",
    "LocalCluster",
    "Node",
    "NotFound",
    "Plan",
    "Quota",
    "Refused",
    "Result",
    "Stats",
    "Token",
    "Unauthorized",
    "Unavailable",
    "connect",
    "contract",
    "einsum",
    "plan",
]
