// The lists of jobs: running, waiting in the order of their expected starts, and ended.
import { classes, element, percent } from "./dom.js";
import { jobDetails } from "./job_details.js";
import { ROWS_SHOWN } from "./tunables.js";
import { clock, count, duration, hueOf, number, soon, titleOf } from "./words.js";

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

function progress(job) {
  const share = job.fraction_done;
  const whole = Math.floor(100 * share);
  const bar = element(
    "span",
    { class: "bar", role: "progressbar", "aria-valuenow": whole },
    element("i", { style: { width: percent(share) } }),
  );
  return element("span", { class: "progress" }, bar, `${whole}%`);
}

function marks(job, nodes) {
  const { recoveries } = job.stats;
  const mark = (tone, text) => element("span", { class: `mark ${tone}` }, text);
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
    element(
      "span",
      { class: "name" },
      element("b", {}, titleOf(job)),
      element("small", {}, job.owner),
    ),
    progress(job),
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

function list({ title, states, rank }, jobs, nodesByJob, view) {
  const all = jobs.filter((job) => states.includes(job.state));
  if (all.length === 0) return null;
  all.sort((one, other) => rank(one) - rank(other));
  const whole = view.wholeLists.has(title);
  const shown = all.filter((job, i) => whole || i < ROWS_SHOWN || job.id === view.job);
  const offer = whole ? "Show fewer" : `Show all ${number(all.length)}`;
  return element(
    "section",
    { "aria-label": title },
    element("h3", {}, `${title} · ${number(all.length)}`),
    element(
      "ul",
      {},
      shown.map((job) => row(job, nodesByJob.get(job.id), view)),
    ),
    all.length > ROWS_SHOWN && element("button", { class: "more", "data-list": title }, offer),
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
  return LISTS.map((kind) => list(kind, jobs, nodesByJob, view));
}
