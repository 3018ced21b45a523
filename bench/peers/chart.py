"""Draws docs/pictures/peers.svg from results.csv, and rewrites the table in docs/performance.md.

Seconds on different machines cannot be compared, so each bar is a system's median time over that
of unchecked Harrow on the same machine. A system that ran on several gets the first one's bar.
"""

import csv
import re
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

RESULTS = Path(__file__).with_name("results.csv")
PICTURE = Path(__file__).parents[2] / "docs/pictures/peers.svg"
PAGE = Path(__file__).parents[2] / "docs/performance.md"
TABLE_HEAD = "| workload | machine | system | seconds, median (range) | runs | relative time |"
UNIT = "Harrow, unchecked"  # Like the peers, it then contracts the network only once.
COLOURS = {"Harrow": "#4477aa", UNIT: "#99bbdd"}
PEER_COLOUR = "#bbbbbb"
TITLES = {
    "ground-d3": "Heisenberg state, 7 x 64, D = 3",
    "trotter-critical": "Ising chain, 25 qubits, 80 steps",
    "strip --small --plain": "Norm of a PEPS, 12 x 23, D = 2",
    "deep --plain": "Circuit of 25 qubits, 113 cycles",
    "strip --small": "The same norm in random gauges",
    "deep": "The same circuit in random gauges",
    "fat --small": "Three matrix products of size 6000",
}

Runs = dict[tuple[str, str], list[float]]  # One workload's seconds, by machine and system.


def read_results() -> dict[str, Runs]:
    workloads = defaultdict(lambda: defaultdict(list))
    with RESULTS.open() as file:
        for row in csv.DictReader(file):
            workloads[row["workload"]][row["machine"], row["system"]].append(float(row["seconds"]))
    return {name: dict(workloads[name]) for name in TITLES if name in workloads}


def relative_time(runs: Runs, machine: str, system: str) -> float:
    return median(runs[machine, system]) / median(runs[machine, UNIT])


def bars_of(runs: Runs) -> dict[str, float]:
    """Harrow first, and then the peers from the fastest."""
    bars = {}
    for machine, system in runs:
        bars.setdefault(system, relative_time(runs, machine, system))
    return dict(sorted(bars.items(), key=lambda bar: (bar[0] not in COLOURS, bar[1])))


def draw(results: dict[str, Runs]) -> None:
    plt.rcParams |= {"svg.fonttype": "none", "svg.hashsalt": "peers", "font.size": 9}
    panels = {name: bars_of(runs) for name, runs in results.items()}
    longest = max(max(bars.values()) for bars in panels.values())
    names = list(panels)
    rows = [names[first : first + 2] for first in range(0, len(names), 2)]
    heights = [max(len(panels[name]) for name in row) for row in rows]
    figure, axes_of = plt.subplot_mosaic(
        [[*row, "."][:2] for row in rows],
        figsize=(8.4, 0.3 + 0.35 * len(rows) + 0.22 * sum(heights)),
        height_ratios=heights,
        layout="constrained",
    )
    for row, height in zip(rows, heights, strict=True):
        for name in row:
            axes, bars = axes_of[name], panels[name]
            colours = [COLOURS.get(system, PEER_COLOUR) for system in bars]
            drawn = axes.barh(list(bars), list(bars.values()), height=0.75, color=colours)
            labels = [f"{ratio:.1f}" for ratio in bars.values()]
            machine, _ = next(iter(results[name]))
            labels[list(bars).index(UNIT)] += f"  ({median(results[name][machine, UNIT]):.1f} s)"
            axes.bar_label(drawn, labels, padding=3)
            axes.set_title(TITLES[name], loc="left", fontsize=9, fontweight="bold")
            axes.set(xlim=(0, 1.12 * longest), ylim=(height - 0.5, -0.5), xticks=[])
            axes.tick_params(length=0)
            axes.spines[:].set_visible(False)
    figure.supxlabel("Time to the answer, relative to Harrow unchecked. Shorter is faster.", size=9)
    figure.savefig(PICTURE, metadata={"Date": None})


def table(results: dict[str, Runs]) -> str:
    lines = [TABLE_HEAD, "|---|---|---|---|---|---|"]
    for name, runs in results.items():
        for machine, system in sorted(runs, key=lambda key: (key[0], median(runs[key]))):
            times = runs[machine, system]
            spread = f"{median(times):.2f} ({min(times):.2f} to {max(times):.2f})"
            ratio = relative_time(runs, machine, system)
            lines += [
                f"| `{name}` | {machine} | {system} | {spread} | {len(times)} | {ratio:.2f} |"
            ]
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    results = read_results()
    draw(results)
    old_table = re.escape(TABLE_HEAD) + r"\n(\|.*\n)*"
    PAGE.write_text(re.sub(old_table, table(results), PAGE.read_text()))
    print(table(results), end="")
