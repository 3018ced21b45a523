"""A domain wall melts in the XX chain. One job gives every spin at every time.

The chain is one of free fermions, which gives the exact answer. Writes quench.svg.
"""

import matplotlib.pyplot as plt
import numpy as np
import quimb.tensor as qtn

import harrow

SITES, STEPS, DT = 16, 24, 0.25
START = "0" * (SITES // 2) + "1" * (SITES // 2)  # Spins up, and then spins down.
BONDS = [(site, site + 1) for first in (0, 1) for site in range(first, SITES - 1, 2)]

step = qtn.Circuit(SITES)  # One Trotter step of H = sum of Sx Sx + Sy Sy.
step.apply_gates([(gate, DT / 2, *bond) for bond in BONDS for gate in ("RXX", "RYY")])
z = harrow.evolve(START, step, STEPS, dict.fromkeys(range(SITES), "Z")).value  # z[t, site]


def exact_z():
    """Each gate mixes one fermion's amplitudes on its two sites."""
    mixing = np.cos(DT / 2) * np.eye(2) - 1j * np.sin(DT / 2) * np.eye(2)[::-1]
    orbitals = np.eye(SITES, dtype=complex)[:, [bit == "1" for bit in START]]
    for _ in range(STEPS + 1):
        yield 1 - 2 * (abs(orbitals) ** 2).sum(axis=1)
        for left, right in BONDS:
            orbitals[[left, right]] = mixing @ orbitals[[left, right]]


exact = np.array(list(exact_z()))
error = abs(z - exact).max()
print(f"{z.size} values, off by at most {error:.0e}")
assert error < 1e-10

plt.rcParams |= {"svg.fonttype": "none", "svg.hashsalt": "quench", "font.size": 9}
figure, (cone, profiles) = plt.subplots(1, 2, figsize=(8, 3), layout="constrained")
extent = -0.5, SITES - 0.5, -DT / 2, DT * (STEPS + 0.5)
image = cone.imshow(z, "coolwarm", aspect="auto", origin="lower", extent=extent)
figure.colorbar(image, ticks=[-1, 0, 1])
cone.set(
    xlabel="site", ylabel="time", xticks=range(0, SITES, 3), title="<Z> at every site and time"
)
for t in (4, 12, 24):
    [line] = profiles.plot(exact[t], linewidth=1)
    profiles.plot(z[t], "o", color=line.get_color(), markersize=4, label=f"time {t * DT:g}")
profiles.set(xlabel="site", ylabel="<Z>", xticks=range(0, SITES, 3), yticks=[-1, 0, 1])
profiles.set_title("Harrow (dots) and exact (lines)")
profiles.legend()
figure.savefig("quench.svg", metadata={"Date": None})
