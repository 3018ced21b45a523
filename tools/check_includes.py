"""Checks that each folder of src/ includes only from itself and the folders before it, and that the
Python package has no cycle of imports."""

import ast
import graphlib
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


def imported_files(path: Path, package: Path) -> Iterator[Path]:
    """An import within a function, or for type checkers only, counts too."""
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            start, names = package.parent, [one.name for one in node.names]
        elif isinstance(node, ast.ImportFrom):
            start = path.parents[node.level - 1] if node.level else package.parent
            names = [f"{node.module or ''}.{one.name}" for one in node.names]
        else:
            continue
        for name in names:
            target = start.joinpath(*name.split("."))
            places = [target, target.parent] if isinstance(node, ast.ImportFrom) else [target]
            files = (one for at in places for one in (at.with_suffix(".py"), at / "__init__.py"))
            if found := next((one for one in files if one.is_file()), None):
                yield found


def import_cycle(package: Path) -> list[str]:
    """Modules of which each imports the next, and the last is the first; or none."""
    graph = {path: set(imported_files(path, package)) for path in sorted(package.rglob("*.py"))}
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as cycle:
        return [str(path.relative_to(package)) for path in reversed(cycle.args[1])]
    return []


def main() -> None:
    layers = re.search(r"foreach\(layer ([^)]+)\)", (ROOT / "CMakeLists.txt").read_text())[1]
    found = list(violations(layers.split()))
    if cycle := import_cycle(ROOT / "python/harrow"):
        found.append(f"python/harrow has a cycle of imports: {' imports '.join(cycle)}")
    if found:
        sys.exit("\n".join(found))


if __name__ == "__main__":
    main()
