"""`harrow.ncon`: a contraction whose labels follow ncon's convention."""

import operator
from collections import Counter
from collections.abc import Iterable
from typing import Any

from .embedded import contract
from .errors import Refused
from .options import check_job_keywords
from .result import Result


def ncon(arrays: Any, labels: Iterable[Iterable[int]], **options: Any) -> Result:
    """Each positive label joins two axes. The labels -1, -2 and so on are the result's axes.

    The planner chooses the order, whatever the positive labels are. The options are those of
    `contract`.
    """
    check_job_keywords("ncon", options)
    try:
        inputs = [[operator.index(label) for label in own] for own in labels]
    except TypeError:
        raise Refused(f"ncon takes a list of integers for each array, not {labels!r:.80}") from None
    counts = Counter(label for own in inputs for label in own)
    for label, count in counts.items():
        if label == 0 or count != (2 if label > 0 else 1):
            raise Refused(
                "in ncon a positive label occurs twice, a negative one once and 0 never, but "
                f"{label} is on {count} of the axes; `harrow.contract` takes any labels"
            )
    output = sorted((label for label in counts if label < 0), reverse=True)
    return contract(arrays, inputs, output, **options)
