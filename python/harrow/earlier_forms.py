"""The networks that format 9's client sent for the same call, so that its keys find their jobs."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from .errors import Refused
from .network import Network, factors_of_power_of_ten, rounded_powers_of_ten
from .options import may_keep_low_parts
from .samples import sweep_as_samples


def is_about_a_key(refusal: Refused) -> bool:
    """Whether the idempotency key has a job already, which is another one."""
    return str(refusal).startswith("the idempotency key")


def forms_of_format_9(network: Network, options: dict[str, Any]) -> Iterator[Network]:
    """It rounded each factor of a large exponent, and ran a wide batch as samples too."""
    exponent = network.structure.exponent
    if network.factors == factors_of_power_of_ten(exponent) != rounded_powers_of_ten(exponent):
        network = replace(network, factors=rounded_powers_of_ten(exponent))
        yield network
    if may_keep_low_parts(network.structure, options):
        samples = sweep_as_samples(network, options | {"precision": None, "tolerance": None})
        if samples is not network:
            yield samples
