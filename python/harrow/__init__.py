"""Contracts tensor networks exactly: in one process, or on a cluster whose nodes fail.

>>> value = harrow.einsum("ab,bc->ac", a, b)
>>> with harrow.LocalCluster(nodes=32, memory="128MiB") as cluster:
...     result = cluster.client().submit(arrays, inputs, output).result()
"""

from .amplitude_networks import amplitude, amplitude_network, amplitudes, amplitudes_network
from .client.client import Client, connect
from .client.completion import as_completed
from .client.job import Job
from .cluster import LocalCluster
from .embedded import Plan, contract, contract_many, plan
from .equation import einsum
from .errors import HarrowError, Inexact, JobFailed, NotFound, Refused, Unauthorized, Unavailable
from .ncon_labels import ncon
from .network import Network
from .observables.correlations import correlations
from .observables.expectations import expectations
from .observables.gradients import energy_and_gradient
from .observables.moments import moments
from .observables.sampling import sample
from .optimizer import Optimizer
from .records import GangStatus, IssuedToken, JobPlan, JobStatus, Node, Quota, Token
from .result import Result, Stats
from .sample_results import Results
from .sweeps.echoes import echo
from .sweeps.evolution import evolve
from .sweeps.transfers import Transfer, transfer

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
    "Network",
    "Node",
    "NotFound",
    "Optimizer",
    "Plan",
    "Quota",
    "Refused",
    "Result",
    "Results",
    "Stats",
    "Token",
    "Transfer",
    "Unauthorized",
    "Unavailable",
    "amplitude",
    "amplitude_network",
    "amplitudes",
    "amplitudes_network",
    "as_completed",
    "connect",
    "contract",
    "contract_many",
    "correlations",
    "echo",
    "einsum",
    "energy_and_gradient",
    "evolve",
    "expectations",
    "moments",
    "ncon",
    "plan",
    "sample",
    "transfer",
]
