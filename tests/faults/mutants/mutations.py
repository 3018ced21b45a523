"""The safeguards that are taken out, the faults that should show it, and what must be reported.

journal/decisions/checking-the-checker.md says why some take more than one edit.
"""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from ..checker import liveness, safety


@dataclass(frozen=True)
class Edit:
    file: str
    old: str
    new: str = ""

    def applied_to(self, text: str) -> str:
        if (count := text.count(self.old)) != 1:
            raise LookupError(f"{self.file} has {self.old!r} {count} times: update this mutation")
        return text.replace(self.old, self.new)


@dataclass(frozen=True)
class Mutation:
    edits: list[Edit]
    episodes: list[str]
    # Each of these checks must report a violation, and must be sound on a history cut short.
    expected: list[Callable]
    options: tuple[str, ...] = ()  # Of the trial.

    def sources(self, tree: Path) -> dict[Path, str]:
        """The files of `tree` that it changes, with their new text."""
        texts: dict[Path, str] = {}
        for edit in self.edits:
            path = tree / edit.file
            texts[path] = edit.applied_to(texts.get(path) or path.read_text())
        return texts


JOB_BOOK = "src/schedule/coordinator/job_book.cc"

MUTATIONS = {
    "no_epoch_check": Mutation(
        edits=[
            Edit(
                JOB_BOOK,
                "transaction.conditions.push_back("
                "modified_at(job_keys::epoch(job_), epoch_.value));",
            ),
            # This shuts out a predecessor too, from its successor's first write on.
            Edit(
                JOB_BOOK,
                "transaction.conditions.push_back("
                "modified_at(job_keys::progress(job_), progress_revision_));",
            ),
        ],
        episodes=3 * ["wake_a_deposed_coordinator"],
        expected=[safety.progress_never_goes_back],
    ),
    "no_third_copy": Mutation(
        edits=[Edit("src/store/blob_store.h", "kBlobCopies = 3;", "kBlobCopies = 2;")],
        episodes=4 * ["lose_two_holders"],
        expected=[safety.accepted_jobs_are_on_three_disks, liveness.jobs_resume_within_a_minute],
    ),
    "no_checkpoints_in_checks": Mutation(
        edits=[
            Edit(
                "src/worker/member_supervisor.cc",
                "return ours_to_save && due",
                "return task_ < plan_.ranges() && ours_to_save && due",
            )
        ],
        episodes=6 * ["in_a_gang:kill"],
        expected=[liveness.long_jobs_take_checkpoints],
        options=("--long-runs",),
    ),
    "no_progress_mark": Mutation(
        edits=[
            Edit(
                "src/schedule/coordinator/tally.cc",
                "std::max(progress.steps_done, steps)",
                "steps",
            ),
            # This would stop the coordinator before it wrote the lower count.
            Edit(
                JOB_BOOK,
                "HARROW_CHECK(snapshot.progress.steps_done >= written_.progress.steps_done);",
            ),
        ],
        episodes=3 * ["in_a_gang:kill"],
        expected=[safety.progress_never_goes_back],
    ),
}
