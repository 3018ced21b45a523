"""Draws the magnetisation and the bond energies of a PEPS, from four jobs, in observables.png."""

import matplotlib.pyplot as plt
import numpy as np
import quimb
import quimb.tensor as qtn
from matplotlib.collections import LineCollection

import harrow

state = qtn.PEPS.rand(6, 8, bond_dim=2, seed=0)
sites, bonds = list(state.sites), list(state.gen_bond_coos())
terms = dict.fromkeys(sites, quimb.spin_operator("z")) | dict.fromkeys(bonds, quimb.ham_heis(2))

with harrow.connect() as client:
    values = harrow.expectations(state, terms, client, name="observables").value.real
magnetisations, energies = values[: len(sites)], values[len(sites) :]
print(f"energy a site: {energies.sum() / len(sites):.10f}")

figure, axes = plt.subplots(layout="constrained")
lines = axes.add_collection(LineCollection(bonds, array=energies, linewidths=5))
dots = axes.scatter(*np.transpose(sites), c=magnetisations, s=200, cmap="coolwarm", zorder=3)
figure.colorbar(lines, label="bond energy")
figure.colorbar(dots, label="magnetisation")
axes.set_aspect("equal")
figure.savefig("observables.png")
