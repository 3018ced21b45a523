"""The free energy of the Ising model on a torus, against Kaufman's exact formula.

At low temperature the partition function is far beyond a float, so we take its logarithm.
Writes ising.png.
"""

import matplotlib.pyplot as plt
import numpy as np

import harrow

WIDTH, LENGTH = 6, 100
SITES = WIDTH * LENGTH


def network(temperature):
    """An index for each spin, and a matrix of Boltzmann weights for each bond."""
    weights = np.exp(np.array([[1, -1], [-1, 1]]) / temperature)
    bonds = []
    for x, y in np.ndindex(WIDTH, LENGTH):
        bonds += [((x, y), ((x + 1) % WIDTH, y)), ((x, y), (x, (y + 1) % LENGTH))]
    return [weights] * len(bonds), bonds, ()


def exact_free_energy(temperature):
    """Per site. B. Kaufman, Phys. Rev. 76, 1232 (1949)."""
    k = 1 / temperature
    angles = np.pi * np.arange(2 * WIDTH) / WIDTH
    gamma = np.arccosh(np.cosh(2 * k) / np.tanh(2 * k) - np.cos(angles))
    gamma[0] = 2 * k + np.log(np.tanh(k))
    # Each row gives a product of 2 cosh and one of 2 sinh, which would overflow as they stand.
    sectors = LENGTH / 2 * np.array([gamma[0::2], gamma[1::2]])
    log_coshes = np.logaddexp(sectors, -sectors).sum(axis=1)
    largest = log_coshes.max()
    total = np.exp(log_coshes - largest) @ (1 + np.tanh(sectors).prod(axis=1))
    log_z = SITES / 2 * np.log(2 * np.sinh(2 * k)) + largest + np.log(total / 2)
    return -temperature * log_z / SITES


free_energy = {}
with harrow.connect() as client:
    jobs = {client.submit(*network(t), name=f"ising-{t}"): t for t in np.linspace(1, 4, 7)}
    for job in harrow.as_completed(jobs):
        temperature, z = jobs[job], job.result()
        free_energy[temperature] = -temperature * z.log().real / SITES
        error = abs(free_energy[temperature] - exact_free_energy(temperature))
        print(f"T = {temperature}: Z = {z}, f = {free_energy[temperature]:.9f}, off by {error:.0e}")
        assert error < 1e-12

curve = np.linspace(1, 4, 100)
plt.figure(figsize=(5, 3.2), layout="constrained")
plt.plot(curve, [exact_free_energy(t) for t in curve], label="exact")
plt.plot(list(free_energy), list(free_energy.values()), "o", label="Harrow")
plt.xlabel("temperature")
plt.ylabel("free energy per site")
plt.legend(title=f"{WIDTH} by {LENGTH} torus")
plt.savefig("ising.png")
