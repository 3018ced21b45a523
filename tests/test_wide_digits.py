"""The client keeps all the digits of a wide result, and judges each problem by its own error."""

import math
import pickle
from decimal import Context, Decimal
from fractions import Fraction

import numpy as np
import pytest
import quimb.tensor as qtn

import harrow
from harrow.network import factors_of_power_of_ten

from .test_old_pickles import SAVED

exactly = np.vectorize(lambda entry: Fraction(entry.real), [object])
RING = [("z", site, (site + 1) % 60) for site in range(60)]


def power_of_ten(exponent):
    return Fraction(Context(prec=70, Emax=10**7, Emin=-(10**7)).power(10, Decimal(exponent)))


def assert_all_digits(result, exact):
    assert np.all(abs(result.as_fraction() / exact - 1) < 1e-22)


def hard_particles(*fugacities):
    return [np.array([[[1, fugacity], [1, 0]] for fugacity in fugacities])] * 60


def test_amplitudes_of_a_state_have_all_the_digits_of_its_exponent():
    arrays = [np.array([[0.3, 0.1], [0.7, 0.2]]), np.array([[0.9, 0.4], [0.6, 0.5]])]
    state = qtn.MatrixProductState(arrays, shape="lrp")
    state.exponent = 2.3
    exact = (exactly(arrays[0]) * exactly(arrays[1])).sum(0) * power_of_ten(2.3)
    assert_all_digits(harrow.amplitudes(state, ["00", "11"], tolerance=1e-22), exact)


def test_amplitudes_of_a_circuit_keep_their_low_parts_through_their_groups():
    circuit = qtn.Circuit(2, gate_contract=False)
    circuit.apply_gates([("RY", 0.3, 0), ("RY", 0.7, 1)])
    first, second = (exactly(np.array(gate.array))[:, 0] for gate in circuit.gates)
    found = harrow.amplitudes(circuit, ["11", "00", "10", "01"], tolerance=1e-22)
    assert_all_digits(found, np.outer(first, second).ravel()[[3, 0, 2, 1]])
    assert found.error_estimate < 1e-22


@pytest.mark.parametrize("options", [{"precision": "wide"}, {"tolerance": 1e-24}])
def test_a_scan_on_many_tensors_has_all_its_digits(client, options):
    for fugacities, contract in [
        ((1, 2, 2**12), harrow.contract),
        ((1, 2, 3), lambda *network, **own: client.submit(*network, **own).result()),
    ]:
        bonds = hard_particles(*fugacities)
        exact = [np.linalg.matrix_power(one.astype(object), 60).trace() for one in bonds[0]]
        found = contract(bonds, RING, ["z"], **options)
        assert_all_digits(found, exact)
        assert round(found[1]) == exact[1] and found[1] != exact[1] + 1


def test_but_problems_that_are_far_apart_are_given_with_fewer_and_say_so(client):
    scan = hard_particles(1, 2.0**60), RING, ["z"]
    for found in (
        harrow.contract(*scan, precision="wide"),
        client.submit(*scan, precision="wide").result(),
    ):
        assert round(found[0]) == 3461452808002 and 1e-16 < found[1].error_estimate < 1e-14
        assert found[1].log10() == pytest.approx(math.log10(2) * 1801)


@pytest.mark.parametrize(
    "bonds",
    [
        np.exp(np.multiply.outer([0.1, 0.5, 2], [[0, 3, 0], [0, 0, 0], [0, 0, 0]])),
        np.array([np.tri(9), np.tri(9)[::-1]]),
    ],
    ids=["by weights", "by zeros"],
)
def test_also_if_their_tensors_are_normalised(client, bonds):
    bonds, sites = bonds / bonds.sum((1, 2), keepdims=True), 600
    ring = [("z", site, (site + 1) % sites) for site in range(sites)]
    found = client.submit([bonds] * sites, ring, ["z"], precision="wide").result()
    exact = sites * np.log10(abs(np.linalg.eigvals(bonds)).max(1))
    assert found.log10() == pytest.approx(exact, abs=1)


def test_each_problem_is_rounded_and_compared_by_its_own_error():
    left = np.array([[1, 1.75], [3, 4], [10**9, 1], [1e20, 0]])
    right = np.array([[1, 1], [1, 1], [10**9, 1], [1e20, 0]])
    whole = harrow.contract([left, right], ["bi", "bi"], "b", precision="wide")
    for z in whole, pickle.loads(pickle.dumps(whole)), whole[:3].T, -(-whole).conj():
        assert (math.floor(z[0]), math.ceil(z[0]), round(z[1])) == (2, 3, 7)
        assert z[2] == 10**18 + 1 and z[2] < 10**18 + 2
        assert (z[:3] == [Fraction(11, 4), 7, 10**18]).tolist() == [True, True, False]


def beside_a_huge_zero(tensors, last=10**12):
    left = np.array([[2.75, 0], [1e30, -1e30], [5, 0], [last, 1]])
    right = np.array([[1, 1], [0.3, 0.3], [1, 1], [1, 1]])
    arrays, inputs = (
        [left, right, *[np.ones(4)] * (tensors - 2)],
        ["bi", "bi", *"b" * (tensors - 2)],
    )
    return harrow.contract(arrays, inputs, "b", precision="wide", atol=1e6)


@pytest.mark.parametrize("tensors", [2, 10])
def test_a_zero_within_its_atol_spoils_no_comparison_of_the_others(tensors):
    z = beside_a_huge_zero(tensors)
    assert 0 < z[0] < z[2] and z[0] != 3 and z[0] == Fraction(11, 4) and z[3] > 10**12
    assert (math.floor(z[0]), math.ceil(z[0]), math.ceil(-z[0])) == (2, 3, -2)


@pytest.mark.parametrize("tensors", [2, 10])
@pytest.mark.parametrize("last", [6, 10**12])
def test_nor_their_estimates(tensors, last):
    whole = beside_a_huge_zero(tensors, last)
    for z in whole, pickle.loads(pickle.dumps(whole)):
        assert z[0].error_estimate <= 2e-10 and z[1].error_estimate > 1
        assert round(z[0]) == 3 and z[2].log() == pytest.approx(math.log(5))


@pytest.mark.parametrize("precision, terms", [("double", 1e4), ("wide", 1e25)])
def test_nor_if_there_are_more_such_zeros_than_a_job_lists(client, precision, terms):
    left = np.random.default_rng(1).uniform(1, 2, (3000, 1)) * [terms, -terms]
    left[[5, 2900]] = [0, 3.333]
    right = np.full(left.shape, 0.3)
    z = client.submit([left, right], ["bi", "bi"], "b", precision=precision, atol=1e3).result()
    assert all(math.floor(z[k]) == 0 and z[k].error_estimate < 1e-10 for k in (5, 2900))
    assert all(z[k].error_estimate >= 1 for k in range(0, 3000, 7))  # They are all zeros.


@pytest.mark.parametrize("precision", ["double", "wide"])
def test_the_error_of_a_huge_entry_does_not_round_the_floor_of_a_small_one(precision):
    rows = np.array([[1e40, 0.1], [2, 0.75], [12, -2e-15]])
    tensor = harrow.contract([rows, np.ones(2)], ["ij", "j"], precision=precision)
    assert [math.floor(tensor[k]) for k in (1, 2)] == [2, 12]


def test_and_no_worse_than_in_doubles_if_format_9_has_pickled_it():
    z = pickle.loads(SAVED["wide, pickles-9"][0])
    assert z[2] > 0 and z[2] != Fraction(1, 10**59)
    assert z[0] > 1 and z[2] < 1e-59 and math.ceil(z[2]) == 1


def test_small_entries_of_a_tensor_compare_no_worse_than_in_doubles():
    spins = 120
    step = np.eye(spins + 1) + np.eye(spins + 1, k=1)
    inputs = [(0,), *((k, k + 1) for k in range(spins))]
    whole = harrow.contract([np.eye(spins + 1)[0], *[step] * spins], inputs, precision="wide")
    exact = np.array([math.comb(spins, k) for k in range(spins + 1)], object)
    for counts in whole, pickle.loads(pickle.dumps(whole)), whole.conj()[:]:
        assert (counts > 0).all() and (counts == exact).all()
        assert (counts < exact + 1)[exact < 2**52].all()
        assert counts[1] != 0 and counts[2] > 100 and counts[1] > counts[0]


def test_wide_numbers_within_their_errors_are_equal():
    rng, spin = np.random.default_rng(0), np.array([1.0, -1])
    for _ in range(5):
        matrix, vector = (rng.normal(size=(*shape, 2)) @ [1, 1j] for shape in ((3, 3), (3,)))
        network = [vector, matrix, matrix.conj(), vector.conj()], ["i", "ij", "kj", "k"]
        first, second = (
            harrow.contract(*network, precision="wide", optimize=[pair, (0, 2), (0, 1)])
            for pair in ((0, 1), (1, 2))
        )
        (a, b), (c, d) = ((exactly(one.real), exactly(one.imag)) for one in (vector, matrix))
        exact = ((a.dot(c) - b.dot(d)) ** 2 + (a.dot(d) + b.dot(c)) ** 2).sum()
        assert first == second == exact and first < exact * (1 + Fraction(1, 10**24))

    bond = np.exp(0.3 * np.outer(spin, spin))
    for length in range(30, 36):  # Their doubles differ from the exact value's.
        arrays = [np.array([1.0, 0]), *[bond] * length, spin]
        inputs = [(0,), *((k, k + 1) for k in range(length)), (length,)]
        z = harrow.contract(arrays, inputs, (), precision="wide", tolerance=1e-6)
        exact = (Fraction(bond[0, 0]) - Fraction(bond[0, 1])) ** length
        assert z == exact and z <= exact and z < exact * Fraction(100001, 100000)


@pytest.mark.parametrize("imaginary", [5e8, 5])
def test_an_imaginary_part_beyond_the_error_is_not_dropped(imaginary):
    z = harrow.contract([np.array([1e20, imaginary * 1j]), np.ones(2)], "ii", tolerance=1e-22)
    assert f"{z:.25e}".endswith("j") and z != 10**20
    for convert in harrow.Result.as_fraction, round, int, math.floor:
        with pytest.raises(TypeError, match="not real"):
            convert(z)
    assert round(z.real) == 10**20 and z.imag.as_fraction() == imaginary


def test_but_a_count_is_rounded_in_spite_of_its_rounded_phases():
    phases = np.exp(2j * np.pi * np.arange(3) / 3)
    assert round(harrow.contract([phases] * 3, "iii", "", precision="wide")) == 3


@pytest.mark.parametrize("exponent", [300.5, 600, 4000.7, -12000.25, 90000])
def test_a_power_of_ten_is_rounded_only_once(exponent):
    product = math.prod(map(Fraction, factors_of_power_of_ten(exponent)))
    assert abs(product / power_of_ten(exponent) - 1) <= 2.0**-53


def test_so_a_job_that_goes_wide_by_itself_is_within_its_estimate():
    rows = np.array([1, 3e-12, -1]), np.full(3, 0.3)
    network = qtn.TensorNetwork([qtn.Tensor(row, "i") for row in rows])
    network.exponent = 12000.25
    z, exact = harrow.contract(network), exactly(rows[0]).dot(exactly(rows[1]))
    assert z.precision == "wide"
    assert abs(z.as_fraction() / exact / power_of_ten(12000.25) - 1) <= z.error_estimate


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize(
    "precision, large, row",
    [
        ("double", 1e14, [0, 0.9]),
        ("double", 1e13, [7, 0.99]),
        ("double", 1e16, [1e10, 0.75]),
        ("wide", 1e30, [1e10, 0.75]),
        ("wide", 1e60, [1e20, 0.75]),
    ],
)
def test_the_floor_of_an_entry_beside_a_far_larger_one_is_not_the_next_whole_number(
    precision, large, row, sign
):
    rows = np.array([[large, 0.1], row])
    z = harrow.contract([rows, np.full(2, sign)], ["ij", "j"], precision=precision)[1]
    exact = sign * exactly(rows[1]).sum()
    assert (math.floor(z), math.ceil(z)) == (math.floor(exact), math.ceil(exact))


def test_but_a_count_that_noise_has_moved_is_whole_and_int_does_not_guess():
    counts = harrow.Result(np.array([1e12, 12 - 1e-4, 11.9, 0.6]), 0, 2e-13, harrow.Stats())
    assert math.floor(counts[1]) == int(counts[1]) == 12 and int(counts[3]) == 0
    with pytest.raises(OverflowError, match="may be 12 or just short of it"):
        int(counts[2])
