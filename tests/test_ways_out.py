"""A call, its job's name, the command's text, `--json` and `--out` all give the same numbers."""

import itertools
import json

import jax
import jax.numpy as jnp
import numpy as np
import pytest
import quimb.tensor as qtn

import harrow
import harrow.jax

from .support import run_command

SIZES = {"s": 2, "t": 3, "a": 4, "b": 5, "i": 2}


def value_of(mantissa, exp2):
    exp2 = np.asarray(exp2)
    return mantissa * 2.0 ** exp2.reshape(exp2.shape + (1,) * (np.ndim(mantissa) - exp2.ndim))


def write_network(path, arrays, inputs, output):
    sizes = {
        k: n
        for own, one in zip(inputs, arrays, strict=True)
        for k, n in zip(own, one.shape, strict=True)
    }
    network = {"inputs": list(map(list, inputs)), "output": list(output), "size_dict": sizes}
    tensors = {f"t{number}": array for number, array in enumerate(arrays)}
    np.savez(path, network=json.dumps(network | {"sample_index": "s"}), **tensors)


def check_commands(command, right, file):
    def run(*flags):
        done = run_command(*command, *flags)
        assert done.returncode == 0, done.stderr
        return done.stdout

    lines = [line for line in run().splitlines() if not line[0].isalpha()]
    printed = [complex(line.replace(" ", "").replace("i", "j")) for line in lines]
    np.testing.assert_allclose(printed, right.ravel(), 1e-10)
    for flags in [], ["--out-mantissa", file], ["--out", file]:
        summary = json.loads(run("--json", *flags))
        listed = value_of(np.array(summary["mantissa"]) @ [1, 1j], summary["exp2"])
        np.testing.assert_allclose(listed.reshape(summary["shape"]), right, 1e-12)
        if flags:
            saved = np.load(file)
            parts = (
                (saved["mantissa"], saved["exp2"])
                if saved.dtype.names
                else (saved, summary["exp2"])
            )
            np.testing.assert_allclose(value_of(*parts), right, 1e-12)
    return saved


OUTPUTS = ["".join(one) for one in itertools.permutations("sta")] + ["atb", "tab", "ab", "absT"]


@pytest.mark.parametrize("output", [one.lower() for one in OUTPUTS])
def test_samples_come_out_in_the_order_of_the_output(output, tmp_path):
    rng, inputs = np.random.default_rng(1), ["stai", "tsib"]
    arrays = [rng.uniform(1, 2, [SIZES[label] for label in labels]) for labels in inputs]
    arrays[0] = arrays[0] * 1e9 ** np.arange(6).reshape(2, 3, 1, 1) * 1j ** len(output)
    write_network(tmp_path / "in.npz", arrays, inputs, output)
    right = np.einsum("stai,tsib->" + ("" if "s" in output else "s") + output, *arrays)
    saved = check_commands(["run", tmp_path / "in.npz"], right, tmp_path / "out.npy")
    assert bool(saved.dtype.names) == ("s" not in output)


def test_a_sweep_that_the_client_made_into_samples_is_saved_as_its_value(cluster, client, tmp_path):
    arrays = list(np.random.default_rng(0).random((8, 3, 3, 3)))
    job = client.submit(arrays, [("T", i, i + 1) for i in range(8)], (0, "T"))
    right = np.array([np.linalg.multi_dot([one[t] for one in arrays]).sum(1) for t in range(3)]).T
    np.testing.assert_allclose(job.result().value, right, 1e-12)
    command = ["result", "--dir", cluster.directory, job.id]
    assert check_commands(command, right, tmp_path / "out.npy").dtype == float


def test_a_saved_mantissa_comes_with_its_exponent(cluster, client, tmp_path):
    job = client.submit([np.full((300, 1), 1e100), np.full(1, 1e100)], ["ai", "i"], "a")
    file = tmp_path / "out.npy"
    done = run_command("result", "--dir", cluster.directory, job.id, "--out-mantissa", file)
    np.testing.assert_allclose(value_of(np.load(file), int(done.stdout.split("exp2:")[1])), 1e200)


def test_the_field_number_goes_with_the_exponent_beside_it(cluster, client, tmp_path):
    job = client.submit([np.full(3, 1e10)] * 2, ["i", "i"], "")
    for flags in [], ["--out", tmp_path / "out.npy"]:
        done = run_command("result", "--dir", cluster.directory, job.id, "--json", *flags)
        summary = json.loads(done.stdout)
        assert value_of(summary["number"][0], summary["exp2"]) == pytest.approx(3e20)


@pytest.mark.parametrize("flag", ["--out", "--out-mantissa"])
def test_problems_that_cannot_share_an_exponent_each_keep_their_own(flag, tmp_path):
    write_network(tmp_path / "in.npz", [2.0 ** np.array([900, 0, -900])] * 2, ["s", "s"], "s")
    done = run_command("run", tmp_path / "in.npz", "--json", flag, tmp_path / "out.npy")
    summary, saved = json.loads(done.stdout), np.load(tmp_path / "out.npy")
    assert list(np.log2(saved["mantissa"]) + saved["exp2"]) == [1800, 0, -1800]
    assert list(np.log2(np.array(summary["mantissa"])[:, 0]) + summary["exp2"]) == [1800, 0, -1800]


def test_a_name_never_gives_what_the_call_had_yet_to_finish(client):
    ones = np.ones((3, 3))
    found = harrow.jax.log_contract([jnp.asarray(ones)], ["ii"], client=client, name="log of 3")
    assert float(found) == pytest.approx(np.log(3), 1e-6)
    assert harrow.einsum("ii", ones > 0, client=client, name="any of 3") is np.True_
    for name in "log of 3", "any of 3":
        with pytest.raises((harrow.NotFound, harrow.Refused)):
            client.job(name)
        assert float(client.job(f"{name} (part)").result()) == 3


def test_every_call_gives_problems_that_doubles_hold_but_one_exponent_does_not():
    sizes = np.array([1e150, 1e-150])
    np.testing.assert_allclose(harrow.einsum("i,i->i", sizes, sizes), sizes**2, 1e-14)
    with jax.enable_x64():
        np.testing.assert_allclose(harrow.jax.contract([sizes] * 2, "ii", "i"), sizes**2, 1e-14)


def test_and_jax_gives_their_gradient():
    def total(sizes):
        return harrow.jax.contract([sizes] * 4, "iiii", "i").sum()

    sizes = np.array([1e75, 1e-75])
    with jax.enable_x64():
        np.testing.assert_allclose(jax.grad(total)(sizes), 4 * sizes**3, 1e-14)


@pytest.mark.parametrize(
    ("length", "offset", "betas"), [(200, 0.5, [0.2, 1, 5]), (100, 0.9, [0.2, 8, 1, 0.5, 7])]
)
def test_no_problem_of_a_sweep_loses_its_gradient_on_the_way(length, offset, betas):
    """The values share an exponent, but the ring's partial products do not."""
    inputs = [("T", site, (site + 1) % length) for site in range(length)] + ["T"] * 4 + [""]

    def by_harrow(betas, factor):
        bond = jnp.exp(betas[:, None, None] * np.array([[1, -1], [-1, 1]]))
        shifts = [jnp.exp(-betas * offset * length / 4)] * 4
        return harrow.jax.contract([bond] * length + shifts + [factor], inputs, "T")

    def exact(betas, factor):
        each = jnp.log(2 * jnp.cosh(betas)) - betas * offset
        return factor * jnp.exp(length * each) * (1 + jnp.tanh(betas) ** length)

    with jax.enable_x64():
        at = jnp.array(betas, float), jnp.array(1.5)
        for weights in np.ones(len(betas)), 1 / exact(*at):
            found, right = (jax.vjp(one, *at)[1](weights) for one in (by_harrow, exact))
            np.testing.assert_allclose(np.hstack(found), np.hstack(right), 1e-7)


def test_an_amplitude_far_below_the_others_keeps_its_own_exponent():
    circuit = qtn.Circuit(300)
    circuit.apply_gates([("RX", 0.1, qubit) for qubit in range(300)])
    circuit.apply_gates([("CZ", qubit, qubit + 1) for qubit in range(299)])
    found = harrow.amplitudes(circuit, ["0" * 300, "1" * 300])
    np.testing.assert_allclose(found.log().real, 300 * np.log([np.cos(0.05), np.sin(0.05)]), 1e-12)
    with pytest.raises(OverflowError):
        np.asarray(found)


def test_a_problem_that_has_underflowed_never_passes_for_one_that_cancels(client):
    sizes = np.array([1e-50, 1, 1e50])[:, None, None, None] * np.full((2, 2, 2), 0.6 + 0.8j)
    z = client.submit([sizes] * 4, ["Tabc", "Tabc", "Tdef", "Tdef"], "T").result()
    for moved in z, z.T, z.transpose("T"):
        with pytest.raises(harrow.Inexact, match="underflow") as alarm:
            np.asarray(moved)
        assert alarm.value.cause == "underflow"


@pytest.mark.parametrize("weights", [[0.0, 0, 0], [0.0, 0, 1]])
def test_a_problem_whose_value_is_zero_keeps_its_gradient(weights):
    betas = np.array([0.2, 1, 5])
    arrays = [np.exp(np.multiply.outer(betas, [[1, -1], [-1, 1]]))] * 200 + [
        np.exp(-25 * betas)
    ] * 4
    inputs = [("T", site, (site + 1) % 200) for site in range(200)] + ["T"] * 5
    right = (2 * np.cosh(betas) * np.exp(-betas / 2)) ** 200 * (1 + np.tanh(betas) ** 200)
    with jax.enable_x64():
        slope = jax.grad(lambda own: harrow.jax.contract([*arrays, own], inputs, "T").sum())
        np.testing.assert_allclose(slope(jnp.array(weights)), right, 1e-10)


def test_a_slope_may_underflow_through_its_cotangent_but_not_through_the_network():
    def slope(factor, cotangent):
        def batch(sizes):
            return harrow.jax.contract([sizes, *np.float32([[1, factor]] * 2)], "bbb", "b")

        return jax.vjp(batch, jnp.array([1, 1e20], "f4"))[1](jnp.array([1, cotangent], "f4"))[0]

    np.testing.assert_allclose(slope(1e-5, 1e-35), [1, 0], atol=1e-38)
    with pytest.raises(jax.errors.JaxRuntimeError, match="gradient by tensor 0"):
        np.asarray(slope(1e-23, 1.0))
