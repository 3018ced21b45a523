"""Checks each folder's history.jsonl against its faults.jsonl, and prints the recovery times."""

import argparse
import sys
from pathlib import Path

from . import Record, report

parser = argparse.ArgumentParser(prog="python -m tests.faults.checker", description=__doc__)
parser.add_argument("folders", type=Path, nargs="+")
records = {
    str(folder): Record.read(folder / "history.jsonl", folder / "faults.jsonl")
    for folder in parser.parse_args().folders
}
sys.exit(report(records))
