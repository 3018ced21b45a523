"""The crowd of `night --crowd`: its frozen shape, and that its sweep's check can fail."""

from bench.driver import Driver, Entry
from bench.sweep import Sweep
from bench.workloads.crowd import with_a_crowd
from bench.workloads.lattice import Lattice
from bench.workloads.standard import Recipe, night

from .support import PATIENCE_SECONDS


def test_the_crowd_is_as_specified():
    workload = with_a_crowd(night(seed=0, small=False), seed=0, small=False)
    flops = [recipe.cost().flops for recipe in workload.recipes[40:]]
    assert (len(flops), workload.samples) == (300, 10_000)
    assert 1e7 <= min(flops) < 2e7 and 8e9 < max(flops) <= 1e10
    assert len({recipe.owner for recipe in workload.recipes}) == 99  # The sweep has its own.


def test_one_sample_that_is_off_by_a_billionth_fails_the_run(client):
    lattice = Lattice("square", 4, 6)
    recipes = [Recipe("timed", lattice), Recipe("quick", lattice, arrival_share=0.5)]
    entries = [Entry(recipe, recipe.make(seed=0)) for recipe in recipes]
    sweep = Sweep(samples=20, seed=0, lattice=lattice)
    sweep.references[7] *= 1 + 1e-9
    run = Driver(client, entries, PATIENCE_SECONDS).run(kill_at=(), seed=0, sweep=sweep)
    assert run.failures() == ["sweep: WRONG ANSWER, with a relative error of 1.0e-09"]
    assert all(entry.error < 1e-10 for entry in entries)
