// The lists of jobs: running, waiting in the order of their expected starts, and ended.
import { classes, element, percent } from "./dom.js";
import { jobDetails } from "./job_details.js";
import { bySweep, inRows, isPart, patternOf, sweepOf } from "./sweeps.js";
import { DIGITS_IN_ROW, ROWS_SHOWN } from "./tunables.js";
import { answer, clock, count, duration, hueOf, number, soon, titleOf } from "./words.js";

// A job with no expected start comes after those with one.
const startOf = (job) => job.starts_in_seconds ?? Number.MAX_VALUE;

const LISTS = [
  { title: "Running", states: ["running"], rank: (job) => job.started_at },
  { title: "Waiting", states: ["queued", "paused"], rank: startOf },
  { title: "Failed", states: ["failed"], rank: (job) => -job.ended_at },
  { title: "Ended", states: ["done", "cancelled"], rank: (job) => -job.ended_at },
];


function timing(job) {
  if (job.ended_at) return `${clock(job.ended_at)} · ran ${duration(job.stats.running_seconds)}`;
  if (job.starts_in_seconds !== null) return `starts ${soon(job.starts_in_seconds)}`;
  if (job.seconds_left) return `~${duration(job.seconds_left)} left`;
  if (job.state === "queued") return `waited ${duration(job.stats.queued_seconds)}`;
  return `${duration(job.stats.running_seconds)} so far`;
}

function progress(share) {
  const whole = Math.floor(100 * share);
  const bar = element(
    "span",
    { class: "bar", role: "progressbar", "aria-valuenow": whole },
    element("i", { style: { width: percent(share) } }),
  );
  return element("span", { class: "progress" }, bar, `${whole}%`);
}

const mark = (tone, text) => element("span", { class: `mark ${tone}` }, text);

const nameCell = (title, owner) =>
  element("span", { class: "name" }, element("b", {}, title), element("small", {}, owner));

function marks(job, nodes) {
  const { recoveries } = job.stats;
  return [
    job.state === "running" && nodes && element("span", { class: "quiet" }, count(nodes, "node")),
    job.state !== "running" && mark(job.state, job.state),
    job.result?.inexact && mark("warn", "inexact"),
    job.result?.assurance === "unchecked" && mark("warn", "unchecked"),
    recoveries && mark("warn", count(recoveries, "recovery", "recoveries")),
  ];
}

function row(job, nodes, view) {
  const chosen = job.id === view.job;
  const line = element(
    "button",
    { class: "line", "data-job": job.id, "aria-expanded": chosen },
    nameCell(titleOf(job), job.owner),
    job.result && !job.part
      ? element("span", { class: "answer" }, answer(job.result, DIGITS_IN_ROW))
      : progress(job.fraction_done),
    element("span", { class: "marks" }, marks(job, nodes)),
    element("span", { class: "timing quiet" }, timing(job)),
  );
  return element(
    "li",
    { class: classes("job", job.state, chosen && "chosen"), style: { "--hue": hueOf(job.id) } },
    line,
    job.reason && element("p", { class: "reason" }, job.reason),
    chosen && jobDetails(job),
  );
}

/** The first few of `rows`, each an array of jobs, and a button for the rest. */
function abridged(key, rows, draw, view) {
  const whole = view.opened.has(key);
  const hasChosen = (jobs) => jobs.some((job) => job.id === view.job);
  const shown = rows.filter((jobs, i) => whole || i < ROWS_SHOWN || hasChosen(jobs));
  const offer = whole ? "Show fewer" : `Show all ${number(rows.flat().length)}`;
  return [
    element("ul", {}, shown.map(draw)),
    rows.length > ROWS_SHOWN && element("button", { class: "more", "data-open": key }, offer),
  ];
}

/** One row for those `jobs` of a sweep that are in a list. Its bar is the whole sweep's. */
function sweepRow(title, jobs, { sweeps, nodesByJob }, view) {
  const [first] = jobs;
  const key = `${title} ${sweepOf(first)}`;
  const open = view.opened.has(key);
  const all = sweeps.get(sweepOf(first));
  const states = [...new Set(jobs.map((job) => job.state))];
  const inState = (state) => number(jobs.filter((job) => job.state === state).length);
  const inexact = jobs.filter((job) => job.result?.inexact).length;
  const size = isPart(first) ? count(all.length, "part") : `a sweep of ${number(all.length)}`;
  const line = element(
    "button",
    { class: "line", "data-open": key, "aria-expanded": open },
    nameCell(patternOf(first), first.owner),
    progress(all.reduce((sum, job) => sum + job.fraction_done, 0) / all.length),
    element(
      "span",
      { class: "marks" },
      states.map((state) => mark(state, `${inState(state)} ${state}`)),
      inexact && mark("warn", `${number(inexact)} inexact`),
    ),
    element("span", { class: "timing quiet" }, size),
  );
  const members = jobs.filter((job) => open || job.id === view.job).map((job) => [job]);
  const draw = ([job]) => row(job, nodesByJob.get(job.id), view);
  return element(
    "li",
    { class: "sweep" },
    line,
    !open && first.reason && element("p", { class: "reason" }, `The first: ${first.reason}`),
    abridged(`all of ${key}`, members, draw, view),
  );
}

function list({ title, states, rank }, jobs, context, view) {
  const all = jobs.filter((job) => states.includes(job.state));
  if (all.length === 0) return null;
  all.sort((one, other) => rank(one) - rank(other));
  const draw = (some) =>
    some.length > 1 || isPart(some[0])
      ? sweepRow(title, some, context, view)
      : row(some[0], context.nodesByJob.get(some[0].id), view);
  return element(
    "section",
    { "aria-label": title },
    element("h3", {}, `${title} · ${number(all.length)}`),
    abridged(title, inRows(all), draw, view),
  );
}

/** Those that pass the user's filter, oldest first. */
export function matchingJobs(cluster, view) {
  const matches = (job) =>
    [job.name, job.owner, job.id, job.state].some((text) =>
      text.toLowerCase().includes(view.filter),
    );
  return [...cluster.jobs.values()]
    .filter(matches)
    .sort((one, other) => one.submitted_at - other.submitted_at);
}

export function jobLists(cluster, view) {
  const jobs = matchingJobs(cluster, view);
  if (jobs.length === 0) {
    return element(
      "p",
      { class: "empty" },
      view.filter ? "No job matches." : "No jobs in this time.",
    );
  }
  const nodesByJob = new Map();
  for (const id of cluster.nodes.flatMap((node) => node.jobs)) {
    nodesByJob.set(id, (nodesByJob.get(id) ?? 0) + 1);
  }
  const context = { nodesByJob, sweeps: bySweep(jobs) };
  return LISTS.map((kind) => list(kind, jobs, context, view));
}
