"""Checks that each folder of src/ includes only from itself and the folders before it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def violations(layers: list[str]) -> Iterator[str]:
    for path in sorted([*ROOT.glob("src/**/*.h"), *ROOT.glob("src/**/*.cc")]):
        name = path.relative_to(ROOT)
        layer = name.parts[1]
        if layer not in layers:
            yield f"{name}: CMakeLists.txt does not list the folder {layer}"
            continue
        allowed = layers[: layers.index(layer) + 1]
        for number, line in enumerate(path.read_text().splitlines(), start=1):
            include = re.match(r'\s*#\s*include\s*["<]([^/">]+)/', line)
            if include and include[1] in [*layers, ".."] and include[1] not in allowed:
                yield f"{name}:{number}: {layer} may not include from {include[1]}"


def main() -> None:
    layers = re.search(r"foreach\(layer ([^)]+)\)", (ROOT / "CMakeLists.txt").read_text())[1]
    if found := list(violations(layers.split())):
        sys.exit("\n".join(found))


if __name__ == "__main__":
    main()
