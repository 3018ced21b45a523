"""`make mutants` is too slow for every run, so these keep its mutations from going stale."""

import pytest

from .driver.episodes import EPISODES
from .mutants.mutations import MUTATIONS, Edit
from .soak import REPOSITORY


@pytest.mark.parametrize("name", MUTATIONS)
def test_a_mutation_still_applies_and_names_known_episodes(name):
    mutation = MUTATIONS[name]
    for path, text in mutation.sources(REPOSITORY).items():
        assert text != path.read_text()
    assert set(mutation.episodes) <= set(EPISODES)


@pytest.mark.parametrize("text", ["b", "a a"])
def test_an_edit_is_refused_unless_it_has_exactly_one_place(text):
    with pytest.raises(LookupError, match="update this mutation"):
        Edit("file", "a").applied_to(text)
