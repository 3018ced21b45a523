"""What can go wrong, by what the caller can do about it."""

from typing import Any

from .records import JobStatus


def printable(text: str) -> str:
    """Names and reasons may be other users' words, and a terminal obeys some characters."""
    return "".join(one if one.isprintable() else ascii(one)[1:-1] for one in text)


class HarrowError(Exception):
    """The base of all of Harrow's errors."""


class Refused(HarrowError, ValueError):
    """The input is bad, or can never run here. Trying again will not help."""


class Unauthorized(Refused):
    """The token is unknown, or does not allow this."""


class NotFound(HarrowError, LookupError):
    """There is no such job, or it is another owner's."""


class Unavailable(HarrowError, ConnectionError):
    """No node could serve. Trying again may help; accepted jobs are not affected."""


class JobFailed(HarrowError):
    """The job failed or was cancelled, and so has no result. `status` says which, and why."""

    def __init__(self, status: JobStatus):
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        ending = "was cancelled" if self.status.state == "cancelled" else "failed"
        reason = f": {self.status.reason}" if self.status.reason else ""
        return f"job {self.status.id} {ending}{printable(reason)}"


class Inexact(HarrowError, ArithmeticError):
    """Rounding may have spoilt the result by more than the tolerance. The Result is in `result`.

    `cause` is "cancellation" or "underflow".
    """

    def __init__(self, result: Any, cause: str, reason: str):
        super().__init__(result, cause, reason)
        self.result, self.cause, self.reason = result, cause, reason

    def __str__(self) -> str:
        return f"{self.reason}. The value is in this exception's `result`."
