"""What the figures of a result prove, if formats 6 to 9 made it and so it claims nothing itself.

`bounded` alone proves nothing: products with signs, proved norms and underflows have that word too.
"""

from collections.abc import Mapping

MOST_RUNS_WITHOUT_UNDERFLOW = 2  # Enclosing an underflow takes two more than the answer's.
_ROUNDING = 2.0**-53
_CHANCE_OF_A_WHOLE_NUMBER = 1e-7  # For any other figure. Rounding moves a count of 10^6 far less.


def sample_has_relative_errors(assurance: str, runs: int) -> bool:
    """No sample is a lone product or a proved norm."""
    return assurance == "bounded" and runs <= MOST_RUNS_WITHOUT_UNDERFLOW


def job_has_relative_errors(assurance: str, estimate: float, stats: Mapping[str, float]) -> bool:
    """Only a network without signs has the bound n u / (1 - 2 n u), for a whole number n.

    A lone product's could be such a number by its symmetry, but a lone product is not planned.
    """
    if not stats.get("planning_seconds") or not 0 < estimate < 1:
        return False
    roundings = estimate / (1 + 2 * estimate) / _ROUNDING
    is_whole = abs(roundings - round(roundings)) < _CHANCE_OF_A_WHOLE_NUMBER / 2
    is_counted = is_whole and 1 < roundings < 1 / _CHANCE_OF_A_WHOLE_NUMBER
    return is_counted and sample_has_relative_errors(assurance, int(stats["runs"]))
