"""Jobs whose values are not the answer, since the call that submitted them finishes it."""

import contextlib
import contextvars
import hashlib
import sys
import uuid
from collections.abc import Iterator
from typing import Any

from .options import plain_scalar

# Ends the name of such a job, so that nobody who asks for the call's name is given its value.
PART = "(part)"
_LONGEST_NAME = 200  # In bytes. It holds for keys too.

awaiting_parts = contextvars.ContextVar("awaiting_parts", default=False)


def name_of_part(name: str) -> str:
    fitting = name.encode(errors="replace")[: _LONGEST_NAME - len(PART) - 1].decode(errors="ignore")
    return f"{fitting} {PART}"


def key_of_part(key: str, number: int) -> str:
    if len((own := f"{key}/{number}").encode(errors="replace")) <= _LONGEST_NAME:
        return own
    return hashlib.sha256(own.encode(errors="surrogatepass")).hexdigest()


@contextlib.contextmanager
def as_parts(options: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """The options to submit them with. On Ctrl-C it says how to get the answer."""
    name = plain_scalar(options.get("name"))
    key = plain_scalar(options.get("idempotency_key")) or uuid.uuid4().hex
    naming = {"name": name_of_part(name)} if name and isinstance(name, str) else {}
    with advising(f"To get its answer, repeat this call with idempotency_key={key!r}."):
        yield options | naming | {"idempotency_key": key}


@contextlib.contextmanager
def advising(advice: str) -> Iterator[None]:
    """On Ctrl-C it says this, instead of how to pick up the job that was awaited."""
    before = awaiting_parts.set(True)
    try:
        yield
    except KeyboardInterrupt:
        print(f"\nThe work goes on in the cluster. {advice}", file=sys.stderr)
        raise
    finally:
        awaiting_parts.reset(before)
