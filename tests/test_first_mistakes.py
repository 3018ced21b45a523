"""The mistakes of a new user are answered with what to write instead."""

import numpy as np
import pytest
from qiskit import QuantumCircuit

import harrow

ENDS = [np.ones(2)]


def test_a_client_in_the_place_of_the_seed(client):
    with pytest.raises(TypeError, match="client=client"):
        harrow.sample(QuantumCircuit(2), 3, client)


def test_a_number_in_the_place_of_a_bitstring():
    with pytest.raises(harrow.Refused, match="in the order of the qubits"):
        harrow.amplitude(QuantumCircuit(3), 5)


def test_one_length_in_the_place_of_a_list():
    with pytest.raises(TypeError, match=r"such as \[5\]"):
        harrow.transfer([np.eye(2)], ["ab"], ["a"], ["b"]).powers(ENDS, ENDS, 5)


def test_the_name_of_a_spin_operator_in_the_place_of_a_pauli_matrix():
    with pytest.raises(harrow.Refused, match="each letter is one Pauli matrix"):
        harrow.expectations(QuantumCircuit(2), {0: "Sz"})
