// The night: a row for each job, oldest first. Rows get thinner as they get more, so that a
// thousand still fit and show the queue's shape.
import { classes, element, legend, percent } from "./dom.js";
import { matchingJobs } from "./jobs.js";
import { clock, count, duration, hueOf, titleOf, weekday } from "./words.js";

const MOST_HEIGHT = 280; // Pixels, as are the next two.
const TALLEST_ROW = 18;
const LEAST_ROW_WITH_NAME = 13;
const MOST_TICKS = 6;
const DAY = 86400;
const TICK_SECONDS = [
  1,
  2,
  5,
  10,
  30,
  60,
  120,
  300,
  600,
  1800,
  3600,
  7200,
  14400,
  DAY / 2,
  DAY,
  2 * DAY,
];

// The axis ends with the last job, so that a night that is over still fills it in the morning.
function axisOf(jobs, now, span) {
  const start = Math.max(jobs[0].submitted_at, now - span);
  const last = jobs.reduce((latest, job) => Math.max(latest, job.ended_at ?? now), start + 1);
  const length = 1.02 * (last - start);
  return { start, length, at: (time) => Math.max(0, (time - start) / length) };
}

function ticks({ start, length, at }) {
  const step =
    TICK_SECONDS.find((seconds) => length / seconds <= MOST_TICKS) ?? TICK_SECONDS.at(-1);
  const zone = 60 * new Date(1000 * start).getTimezoneOffset();
  const made = [];
  for (let time = step * Math.ceil((start - zone) / step) + zone; at(time) < 0.97; time += step) {
    const day = length > DAY ? `${weekday(time)} ` : "";
    const label = element("span", {}, day + clock(time).slice(0, step < 60 ? 8 : 5));
    made.push(element("div", { class: "tick", style: { left: percent(at(time)) } }, label));
  }
  return made;
}

function row(job, axis, now, view) {
  const end = job.ended_at ?? now;
  const stretch = (kind, from, to) =>
    element("i", {
      class: kind,
      style: {
        left: percent(axis.at(from)),
        width: percent(Math.max(0, axis.at(to) - axis.at(from))),
      },
    });
  const { queued_seconds, running_seconds, recoveries } = job.stats;
  const title =
    `${titleOf(job)} (${job.owner}): ${job.state}\nqueued ${duration(queued_seconds)}, ` +
    `ran ${duration(running_seconds)}, ${count(recoveries, "recovery", "recoveries")}`;
  return element(
    "div",
    {
      class: classes("row", job.id === view.job && "chosen"),
      "data-job": job.id,
      title,
      style: { "--hue": hueOf(job.id) },
    },
    element("span", { class: "label" }, titleOf(job)),
    stretch("planning", job.submitted_at, job.accepted_at),
    stretch("queued", job.accepted_at, job.started_at ?? end),
    job.started_at && stretch(job.state, job.started_at, end),
    recoveries && stretch("recovered", end, end),
  );
}

export function timeline(cluster, view) {
  const jobs = matchingJobs(cluster, view);
  if (jobs.length === 0) return element("p", { class: "empty" }, "Nothing to show yet.");
  const axis = axisOf(jobs, cluster.now, view.span);
  const rowHeight = Math.min(TALLEST_ROW, MOST_HEIGHT / jobs.length);
  const chart = element(
    "div",
    {
      class: classes("chart", rowHeight >= LEAST_ROW_WITH_NAME && "named"),
      style: { "--row": `${rowHeight}px` },
    },
    element("div", {}, ticks(axis)),
    element(
      "div",
      {},
      jobs.map((job) => row(job, axis, cluster.now, view)),
    ),
  );
  const kinds = ["planning", "queued", "running", "paused", "done", "failed", "recovered"];
  return [chart, legend(kinds.map((kind) => [kind, kind]))];
}
