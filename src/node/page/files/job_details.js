// What opens under the chosen job: its plan, its costs so far, and its gangs.
import { element, facts } from "./dom.js";
import { DIGITS_IN_DETAILS, ROWS_SHOWN } from "./tunables.js";
import { answer, bytes, clock, count, duration, flops, number } from "./words.js";

const OF_A_PART = "none of its own: the Python call that submitted it makes one of its parts";

function planFacts({ plan, slices_total, priority }) {
  return facts([
    ["Gang", `${count(plan.gang_size, "node")}, at least ${number(plan.min_nodes)}`],
    ["Slices", number(slices_total)],
    ["Memory", `${bytes(plan.peak_node_bytes)} a node`],
    ["Predicted", plan.seconds && `${duration(plan.seconds)} if alone`],
    ["Resumes in", duration(plan.resume_seconds)],
    ["Priority", priority && number(priority)],
    ["Warning", plan.warning],
  ]);
}

function runFacts(job) {
  const { stats, result } = job;
  return facts([
    ["Submitted", `${clock(job.submitted_at)}, planned in ${duration(stats.planning_seconds)}`],
    ["Steps", `${number(job.steps_done)} of ${number(job.steps_total)}`],
    ["Slices", job.slices_total > 1 && `${number(job.slices_done)} of ${number(job.slices_total)}`],
    ["Work", `${flops(stats.flops)}, ${bytes(stats.bytes_sent)} sent`],
    ["Checkpoints", stats.checkpoint_bytes && bytes(stats.checkpoint_bytes)],
    ["Peak memory", stats.peak_node_bytes && `${bytes(stats.peak_node_bytes)} a node`],
    ["Error estimate", result && (result.error_estimate?.toExponential(1) ?? "infinite")],
    ["Assurance", result?.assurance],
    ["Inexact", result?.inexact_reason],
  ]);
}

function abridged(items, separator) {
  const rest = items.length - ROWS_SHOWN;
  return (
    items.slice(0, ROWS_SHOWN).join(separator) +
    (rest > 0 ? `${separator}and ${number(rest)} more` : "")
  );
}

function gangLine({ nodes, fractional_steps: gang }) {
  const resumed = gang.resumed_at === null ? "" : `, resumed at ${number(gang.resumed_at)}`;
  const steps = `step ${number(gang.current_step)}, checkpoint at ${number(gang.checkpoint_step)}`;
  return `${abridged(nodes, " ")}: ${steps}${resumed}`;
}

export function jobDetails(job) {
  return element(
    "div",
    { class: "details" },
    element("div", {}, element("h3", {}, "Plan"), planFacts(job)),
    element("div", {}, element("h3", {}, "Run"), runFacts(job)),
    facts([
      ["Answer", job.part ? OF_A_PART : job.result && answer(job.result, DIGITS_IN_DETAILS)],
      ["Id", job.id],
      ["Coordinator", job.coordinator],
      ["Gangs", abridged(job.gangs.map(gangLine), "\n")],
    ]),
  );
}
