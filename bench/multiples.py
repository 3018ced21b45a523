"""More or less of a workload with the same mix, so that work can be in proportion to a cluster."""

import math
from dataclasses import replace

from .workloads.standard import Recipe, Workload


def multiplied(workload: Workload, times: float) -> Workload:
    """Whole copies, and for what is left over, jobs at even steps through the families."""
    recipes = []
    for copy in range(math.ceil(times)):
        part = min(times - copy, 1)
        recipes += [
            _copy_of(recipe, copy, workload.recipes)
            for number, recipe in enumerate(workload.recipes)
            if math.ceil((number + 1) * part) > math.ceil(number * part)
        ]
    return replace(workload, recipes=recipes)


def _copy_of(recipe: Recipe, copy: int, recipes: list[Recipe]) -> Recipe:
    """Its name gives it other values. It has another owner, and another job's time of arrival."""
    if copy == 0:
        return recipe
    other = recipes[(recipes.index(recipe) + copy) % len(recipes)]
    return replace(
        recipe,
        name=f"{recipe.name}.{copy}",
        owner=recipe.owner and f"{recipe.owner}-{copy}",
        arrival_seconds=other.arrival_seconds,
    )
