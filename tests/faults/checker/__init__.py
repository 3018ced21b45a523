"""Judges a history and a fault log against docs/promises.md. It reads nothing else."""

from .record import Record
from .verdict import Violation, check, report

__all__ = ["Record", "Violation", "check", "report"]
