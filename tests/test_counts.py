"""`round` gives a count up to 2^53 if nothing can have been rounded, and otherwise raises."""

import numpy as np
import pytest

import harrow
from bench.accuracy.plain_numpy import unsolved
from bench.workloads.low_rank import with_ballast

INDEPENDENT_SETS_OF_9_BY_9 = 770548397261707  # OEIS A006506.
FACTORS = [np.array([2**26, 1]), np.array([2**26 + 1, 1]), np.ones(2, int)]
COUNT = 2**26 * (2**26 + 1) + 1
EDGES = [((x, y), (x + 1, y)) for x in range(8) for y in range(9)]
EDGES += [(one[::-1], other[::-1]) for one, other in EDGES]
NOT_BOTH = np.array([[1, 1], [1, 0]])


def test_round_gives_a_large_count_that_einsum_proves_exact():
    assert round(harrow.contract(FACTORS, "iii", "")) == harrow.einsum("i,i,i->", *FACTORS) == COUNT


def test_so_it_does_for_a_job_of_a_cluster(client):
    job = client.submit([NOT_BOTH] * len(EDGES), EDGES, (), min_slices=4)
    assert round(job.result()) == INDEPENDENT_SETS_OF_9_BY_9


def test_a_large_count_can_be_rounded_after_it_was_picked_up_by_its_id(client):
    job = client.submit([NOT_BOTH] * len(EDGES), EDGES, ())
    assert round(client.job(job.id).result()) == INDEPENDENT_SETS_OF_9_BY_9


def test_and_for_copy_tensors_which_may_be_split():
    arrays, inputs = [NOT_BOTH] * len(EDGES), [[(edge, end) for end in edge] for edge in EDGES]
    for site in np.ndindex(9, 9):
        inputs.append([(edge, site) for edge in EDGES if site in edge])
        arrays.append(np.zeros([2] * len(inputs[-1])))
        arrays[-1].flat[[0, -1]] = 1
    assert int(harrow.contract(arrays, inputs)) == INDEPENDENT_SETS_OF_9_BY_9


def test_and_for_each_problem_or_sample():
    arrays = [np.array([one, one]) for one in FACTORS]
    for counts in harrow.contract(arrays, ["ti"] * 3, "t"), harrow.contract_many(arrays, "iii", ""):
        assert list(map(round, counts)) == [COUNT, COUNT]


UNPROVED = {
    "fractions": ([*FACTORS, np.full(2, 1.1)], "iiii"),
    "signs": ([np.array([2**30 + 1, -(2**30)]), np.array([2**30 + 1, 2**30 - 2**21])], "ii"),
    "beyond 2^53": ([*FACTORS, np.array([2, 1])], "iiii"),
}


@pytest.mark.parametrize("kind", UNPROVED)
def test_a_sum_that_may_have_been_rounded_keeps_its_error(kind):
    result = harrow.contract(*UNPROVED[kind], "")
    assert result.error_estimate > 0
    with pytest.raises(OverflowError, match="last unit"):
        round(result)


def count_that_is_split(last_row):
    """Beside a lattice of whole numbers whose value is 1, and which makes splitting pay."""
    rows = np.array([[4, 0, 2, 1], [0, 4, 2, 3], [4, 0, 2, 1], last_row]).reshape(2, 2, 2, 2)
    ends = [np.array([2**47 + 1, 1]), np.ones(2), np.ones(2), np.ones(2)]
    problem = with_ballast(unsolved([(rows, "abcd"), *zip(ends, "abcd", strict=True)]))
    network = [np.ceil(array) for array in problem.arrays], problem.inputs, ()
    assert harrow.plan(*network).form == "split"
    return harrow.contract(*network), 16 * (2**47 + 1) + 7 + sum(last_row)


def test_a_count_stays_exact_only_if_a_split_keeps_its_terms():
    result, count = count_that_is_split([0, 8, 4, 6])
    assert round(result) == count
    result, _ = count_that_is_split([2, 2, 2, 2])  # It is the mean of two rows.
    assert result.assurance == "bounded" and result.error_estimate > 0
    with pytest.raises(OverflowError, match="last unit"):
        round(result)
