"""Jobs whose values are not the answer, since the call that submitted them finishes it."""

import contextlib
import contextvars
import sys
import uuid
from collections.abc import Iterator
from typing import Any

# Ends the name of such a job, so that nobody who asks for the call's name is given its value.
PART = "(part)"
_LONGEST_NAME = 200  # In bytes.

awaiting_parts = contextvars.ContextVar("awaiting_parts", default=False)


def name_of_part(name: str) -> str:
    fitting = name.encode(errors="replace")[: _LONGEST_NAME - len(PART) - 1].decode(errors="ignore")
    return f"{fitting} {PART}"


@contextlib.contextmanager
def as_parts(options: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """The options to submit them with. On Ctrl-C it says how to get the answer."""
    name, key = options.get("name"), options.get("idempotency_key") or uuid.uuid4().hex
    naming = {"name": name_of_part(name)} if name and isinstance(name, str) else {}
    before = awaiting_parts.set(True)
    try:
        yield options | naming | {"idempotency_key": key}
    except KeyboardInterrupt:
        print(
            "\nThe work goes on in the cluster. To get its answer, repeat this call with "
            f"idempotency_key={key!r}.",
            file=sys.stderr,
        )
        raise
    finally:
        awaiting_parts.reset(before)
