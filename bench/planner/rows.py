"""The networks, budgets and targets. Cost is log10 multiply-adds, and width is log2 elements."""

import math
from dataclasses import dataclass

from .networks import Count

# Of the cost that is published for a network, or that cotengra was measured to reach.
MARGIN = 0.05
SYCAMORE_M20 = "sycamore_n53_m20_s0_e0_pABCDCDAB.json"


@dataclass(frozen=True)
class Row:
    network: str  # A standard workload, or a file.
    seconds: float
    cost: float  # The target.
    width: float = math.inf  # The target.
    sliced_to: float | None = None
    cores: int = 1
    peer_seconds: float | None = None  # Where the peers are given longer.

    def met_by(self, count: Count) -> bool:
        """Targets are given to two decimals."""
        width = min(self.width, self.sliced_to or math.inf)
        return round(count.cost, 2) <= round(self.cost, 2) and count.width <= width + 1e-6


ROWS = {
    "strip": Row("strip", 3, 12.28, width=26),
    "deep": Row("deep", 3, 11.15, width=25),
    "compact": Row("compact", 6, 10.16, peer_seconds=60),
    "compact-sliced": Row("compact", 6, 10.16 + math.log10(1.4), sliced_to=22, peer_seconds=60),
    "peps-cluster": Row("peps_cluster_r2_D10_a.json", 10, 11.17 + MARGIN),
    "cubic": Row("cubic_6x6x10.json", 10, 15.91 + MARGIN),
    "mps-mpo": Row("mps_mpo_L100_chi64_D5.json", 10, 7.97 + MARGIN),
    "sycamore-m10": Row("jet_sycamore_m10.json", 10, 9.81 + MARGIN),
    "sycamore-m12": Row("circuit_n53_m12_s0_e0_pABCDCDAB.qsim", 10, 13.04 + MARGIN, sliced_to=29),
    "sycamore-m20": Row(SYCAMORE_M20, 60, 18.1, cores=32),
    "sycamore-m20-sliced": Row(SYCAMORE_M20, 300, 19.0, sliced_to=30, cores=32),
}
