"""Runs every check, and says what was found."""

from collections import Counter
from dataclasses import dataclass

from . import backups, liveness, safety, saving
from .figures import recoveries, table
from .record import Record

CHECKS = [
    safety.accepted_jobs_are_on_three_disks,
    safety.accepted_jobs_are_never_lost,
    safety.one_key_makes_one_job,
    safety.answers_are_right,
    safety.each_sample_is_right_or_says_so,
    safety.results_are_whole_and_final,
    safety.errors_are_bounded_or_measured,
    safety.progress_never_goes_back,
    safety.a_job_that_needs_a_plan_is_paused,
    safety.only_a_changed_cluster_changes_a_plan,
    safety.no_answer_is_stale,
    safety.tokens_open_only_their_own_jobs,
    safety.drained_nodes_are_left_alone,
    safety.no_node_crashes,
    safety.nodes_stop_cleanly,
    safety.commands_succeed,
    safety.no_reply_is_a_bug,
    safety.memory_stays_under_the_cap,
    backups.backups_hold_what_was_confirmed,
    saving.backups_name_unsaved_work,
    saving.notice_costs_no_work,
    liveness.accepted_jobs_finish,
    liveness.results_stay_until_deleted,
    liveness.jobs_resume_within_a_minute,
    liveness.only_work_since_the_checkpoint_is_redone,
    liveness.late_nodes_cost_no_checkpoint,
    liveness.long_jobs_take_checkpoints,
    liveness.pauses_give_their_figures,
    liveness.jobs_are_refused_only_when_nodes_are_short,
    liveness.submissions_get_through,
    liveness.the_cluster_repairs_itself,
    liveness.drains_finish,
    liveness.the_history_is_whole,
]
SHOWN_PER_CHECK = 5


@dataclass(frozen=True)
class Violation:
    check: str
    sentence: str  # With its time, and the faults that were not yet repaired then.


def check(record: Record) -> list[Violation]:
    return [
        Violation(each.__name__, f"{record.clock(time)} {sentence} {_context(record, time)}")
        for each in CHECKS
        for time, sentence in sorted(each(record))
    ]


def _context(record: Record, time: float) -> str:
    faults = [fault for fault in record.faults if fault.struck <= time <= fault.recovered]
    return "[" + "; ".join(f"{fault.kind} {','.join(fault.nodes)}" for fault in faults) + "]"


def report(records: dict[str, Record]) -> int:
    """Prints the figures, the violations, and the totals. Returns an exit code."""
    print("Median / worst:\n" + table(r for record in records.values() for r in recoveries(record)))
    faults = [fault for record in records.values() for fault in record.faults]
    print("kinds:", dict(Counter(fault.kind for fault in faults).most_common()))
    print("aims:", dict(Counter(fault.aim for fault in faults).most_common()))
    found = Counter()
    for name, record in records.items():
        for violation in check(record):
            found[name, violation.check] += 1
            if found[name, violation.check] <= SHOWN_PER_CHECK:
                print(f"VIOLATION {name}: {violation.check}: {violation.sentence}")
    jobs = sum(len(record.accepted_jobs()) for record in records.values())
    print(f"{len(faults)} faults, {jobs} jobs, {found.total()} violations")
    return 1 if found else 0
