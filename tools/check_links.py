"""Checks that what the documents point to exists: links, their anchors, and names of source files.

The journal records history, so it may name sources that are gone.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FOLDERS = (
    "bench",
    "cmake",
    "deploy",
    "docs",
    "examples",
    "journal",
    "python",
    "src",
    "tests",
    "tools",
)

LINK = re.compile(r"\]\((?!https?:)([^)#]*)(?:#([^)]+))?\)")
HEADING = re.compile(r"^#+ (.+)", re.MULTILINE)
# A source file, by any tail of its path; or anything, by its path from the root.
SOURCE = re.compile(rf"`(\w[\w./-]*\.(?:h|cc|py)|(?:{'|'.join(FOLDERS)})/[\w./-]+)`")


def anchors(document: Path) -> set[str]:
    headings = HEADING.findall(document.read_text())
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(document: Path) -> Iterator[str]:
    for name, anchor in LINK.findall(document.read_text()):
        target = document.parent / name if name else document
        if not target.exists():
            yield f"there is no {name}"
        elif anchor and anchor not in anchors(target):
            yield f"{target.name} has no heading for #{anchor}"


def missing_sources(document: Path, paths: list[Path]) -> Iterator[str]:
    for name in SOURCE.findall(document.read_text()):
        if not any(str(path).endswith("/" + name.rstrip("/")) for path in paths):
            yield f"there is no {name}"


def violations() -> Iterator[str]:
    paths = [*ROOT.glob("*.md"), *(path for name in FOLDERS for path in ROOT.glob(f"{name}/**/*"))]
    for document in sorted(path for path in paths if path.suffix == ".md"):
        found = list(broken_links(document))
        if not document.is_relative_to(ROOT / "journal"):
            found += missing_sources(document, paths)
        yield from (f"{document.relative_to(ROOT)}: {problem}" for problem in found)


def main() -> None:
    if found := list(violations()):
        sys.exit("\n".join(found))


if __name__ == "__main__":
    main()
