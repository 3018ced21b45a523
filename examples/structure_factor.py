"""Draws the spin structure factor of a Heisenberg PEPS, in structure_factor.png."""

import matplotlib.pyplot as plt
import numpy as np
import quimb
import quimb.tensor as qtn

import harrow

start = qtn.PEPS.rand(4, 4, bond_dim=2, seed=0)
update = qtn.SimpleUpdate(start, qtn.ham_2d_heis(4, 4), ordering="sort", compute_energy_final=False)
update.evolve(30, tau=0.3, progbar=False)
state, spin = update.state, quimb.spin_operator("z")

with harrow.connect() as client:
    pairs = harrow.correlations(state, spin, spin, client, name="structure-factor").value

steps = np.linspace(0, 2 * np.pi, 65)
momenta = np.stack(np.meshgrid(steps, steps), axis=-1)
waves = np.exp(1j * momenta @ np.transpose(list(state.sites)))
factor = np.einsum("pqi,ij,pqj->pq", waves.conj(), pairs, waves).real / state.nsites
peak = momenta[np.unravel_index(factor.argmax(), factor.shape)]
print(f"the peak is {factor.max():.6f}, at {peak}")
assert np.allclose(peak, np.pi)  # An antiferromagnet.

figure, axes = plt.subplots(layout="constrained")
figure.colorbar(axes.pcolormesh(steps / np.pi, steps / np.pi, factor), label="$S^{zz}(q)$")
axes.set(xlabel=r"$q_x / \pi$", ylabel=r"$q_y / \pi$", aspect="equal")
figure.savefig("structure_factor.png")
