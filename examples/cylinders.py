"""The central charge of the Ising model, and the entanglement spectrum of the AKLT state.

Both come from the leading eigenvalue or eigenvector of one row of a cylinder. They are compared
with Kaufman's formula, and with a power iteration in numpy. Writes cylinders.svg.
"""

import math

import matplotlib.pyplot as plt
import numpy as np

import harrow

WIDTHS, AKLT_WIDTH = np.array([6, 8, 10, 12, 14, 16]), 8


def sides(width):
    """The labels of the bonds that enter a row, and of those that leave it."""
    return [f"a{k}" for k in range(width)], [f"b{k}" for k in range(width)]


def ising_row(width):
    """At the critical point. Each spin is an index, and each bond a matrix of weights."""
    bond = np.exp(np.log(1 + np.sqrt(2)) / 2 * np.array([[1, -1], [-1, 1]]))
    before, after = sides(width)
    inputs = [(before[k], after[k]) for k in range(width)]
    inputs += [(after[k - 1], after[k]) for k in range(width)]
    return harrow.transfer([bond] * len(inputs), inputs, before, after)


def exact_log_z(width):
    """Per site. B. Kaufman, Phys. Rev. 76, 1232 (1949)."""
    angles = np.pi * np.arange(1, 2 * width, 2) / width
    return (np.log(2) + np.arccosh(2 - np.cos(angles)).mean()) / 2


log_z = np.array([ising_row(width).eigenvalues(1)[0].log().real / width for width in WIDTHS])
assert np.allclose(log_z, [exact_log_z(width) for width in WIDTHS], 0, 1e-12)
*_, slope, bulk = np.polyfit(1 / WIDTHS**2, log_z, 3)
charge = 6 * slope / np.pi
print(f"central charge: {charge:.4f}")
assert abs(charge - 1 / 2) < 1e-3

# The spin-2 AKLT tensor, with a singlet on its right bond. Rotating the spins of every second
# row turns the vertical singlets into identities, and so makes the row a symmetric matrix.
tensor = np.zeros((5, 2, 2, 2, 2))
for bonds in np.ndindex(2, 2, 2, 2):
    tensor[(sum(bonds), *bonds)] = math.comb(4, sum(bonds)) ** -0.5
tensor = tensor @ np.array([[0, 1], [-1, 0]])
site = np.einsum("suldr,sULDR->uUlLdDrR", tensor, tensor).reshape(4, 4, 4, 4)

before, after = sides(AKLT_WIDTH)
inputs = [(before[k], k, after[k], (k + 1) % AKLT_WIDTH) for k in range(AKLT_WIDTH)]
row = harrow.transfer([site] * AKLT_WIDTH, inputs, before, after)
leading = row.eigenvalues(1, vectors=True).vectors[0].value.real


def leading_by_numpy():
    vector = np.ones([4] * AKLT_WIDTH)
    for _ in range(60):
        partial = np.tensordot(vector, site, (0, 0))
        for _ in range(AKLT_WIDTH - 1):
            partial = np.tensordot(partial, site, ((0, -1), (0, 1)))
        vector = np.trace(partial, axis1=0, axis2=-1)
        vector /= np.linalg.norm(vector)
    return vector


assert np.allclose(leading, leading_by_numpy(), 0, 1e-11)

# The vector is a matrix from the ket's bonds to the bra's, and its square is the density matrix.
kets_first = [*range(0, 2 * AKLT_WIDTH, 2), *range(1, 2 * AKLT_WIDTH, 2)]
boundary = leading.reshape([2, 2] * AKLT_WIDTH).transpose(kets_first).reshape(2**AKLT_WIDTH, -1)
density = boundary @ boundary
print("lowest entanglement levels:", -np.log(np.linalg.eigvalsh(density)[::-1][:4]))

shift = np.eye(len(boundary)).reshape(2, -1, len(boundary)).swapaxes(0, 1).reshape(boundary.shape)
spectrum = []  # The density matrix commutes with a shift round the cylinder by one site.
for momentum in 2 * np.pi * np.arange(AKLT_WIDTH + 1) / AKLT_WIDTH:
    phased = np.exp(1j * momentum) * shift
    projector = sum(np.linalg.matrix_power(phased, n) for n in range(AKLT_WIDTH)) / AKLT_WIDTH
    weights = np.linalg.eigvalsh(projector @ density)
    spectrum += [(momentum / np.pi, -np.log(weight)) for weight in weights if weight > 1e-3]

plt.rcParams |= {"svg.fonttype": "none", "svg.hashsalt": "cylinders", "font.size": 9}
figure, (left, right) = plt.subplots(1, 2, figsize=(8, 3), layout="constrained")
left.axline((0, bulk), slope=np.pi / 12, linewidth=1, label="slope for c = 1/2")
left.plot(1 / WIDTHS**2, log_z, "o", color="C1", label=f"Harrow: c = {charge:.4f}")
left.set(xlabel="1 / width²", ylabel="ln Z per site", title="Critical Ising cylinders")
left.legend()
right.plot(*np.unique(np.round(spectrum, 6), axis=0).T, "_", markersize=14)
right.set(xlabel="momentum / π", ylabel="entanglement level")
right.set_title(f"Half an AKLT cylinder of width {AKLT_WIDTH}")
figure.savefig("cylinders.svg", metadata={"Date": None})
