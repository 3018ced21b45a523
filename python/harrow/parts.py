"""The names and keys of a call's jobs, if it has several or must still finish their values.

A job whose value is not the call's answer is a *part*. The cluster is told so, and a name that
leads to one is refused.
"""

import contextlib
import contextvars
import enum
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


class Role(enum.Enum):
    """What a further job is to the answer of its call."""

    WHOLE = enum.auto()  # It gives all of it, in place of the first job.
    PART = enum.auto()  # It gives some of it, so no job has it all.
    ASIDE = enum.auto()  # The first job's value is still the answer.


def name_of_part(name: str) -> str:
    fitting = name.encode(errors="replace")[: _LONGEST_NAME - len(PART) - 1].decode(errors="ignore")
    return f"{fitting} {PART}"


def key_of_part(key: str, which: int | str) -> str:
    if len((own := f"{key}/{which}").encode(errors="replace")) <= _LONGEST_NAME:
        return own
    return hashlib.sha256(own.encode(errors="surrogatepass")).hexdigest()


def with_key(options: dict[str, Any], client: object) -> dict[str, Any]:
    """For a call that may need further jobs. It then has a key if, and only if, it has a client."""
    if client is None:
        return options
    key = plain_scalar(options.get("idempotency_key")) or uuid.uuid4().hex
    return options | {"idempotency_key": key}


@contextlib.contextmanager
def as_parts(options: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """The options to submit them with. On Ctrl-C it says how to get the answer."""
    options = with_key(options, client=True)
    name = plain_scalar(options.get("name"))
    if name and isinstance(name, str) and not awaiting_parts.get():
        options["name"] = name_of_part(name)
    with _advising(_repeat_with(options["idempotency_key"])):
        yield options


@contextlib.contextmanager
def further_job(
    options: dict[str, Any], purpose: str, role: Role, advice: str | None = None
) -> Iterator[dict[str, Any]]:
    """The options for a job that follows a call's first, whose own came from `with_key`.

    A name means its newest job, so only a job that gives the whole answer may keep the name.
    """
    if not (key := options.get("idempotency_key")):
        yield options
        return
    own_key = {"idempotency_key": key_of_part(key, purpose)}
    if role is Role.WHOLE:
        yield options | own_key
    elif role is Role.PART:
        with as_parts(options) as own:
            yield own | own_key
    else:
        with _advising(advice or _repeat_with(key)):
            yield options | own_key | {"name": None}


def _repeat_with(key: str) -> str:
    return f"To get its answer, repeat this call with idempotency_key={key!r}."


@contextlib.contextmanager
def _advising(advice: str) -> Iterator[None]:
    """Marks the jobs as parts. On Ctrl-C it says this, instead of how to pick up one of them."""
    is_outermost = not awaiting_parts.get()
    before = awaiting_parts.set(True)
    try:
        yield
    except KeyboardInterrupt:
        if is_outermost:
            print(f"\nThe work goes on in the cluster. {advice}", file=sys.stderr)
        raise
    finally:
        awaiting_parts.reset(before)
