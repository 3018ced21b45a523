// A sweep is one owner's jobs whose names differ only in their numbers, such as "ising-T=2.25" and
// "ising-T=2.3". An owner's jobs without a name count as one too. So do the parts of one call,
// such as the jobs of an observable, however few they are.
import { LEAST_SWEEP } from "./tunables.js";

const NUMBERS = /(?:(?<![\w.])-)?\d+(?:\.\d+)?(?:e[-+]?\d+)?/g;

const PART = " (part)"; // As in python/harrow/parts.py.

/** Whether it is one of the parts of a call that has a name. */
export const isPart = (job) => job.name.endsWith(PART);

export const patternOf = (job) =>
  isPart(job)
    ? job.name.slice(0, -PART.length)
    : job.name.replace(NUMBERS, "*") || "jobs without a name";

export const sweepOf = (job) => JSON.stringify([job.owner, patternOf(job), isPart(job)]);

/** A Map from each sweep to its jobs, in their order. */
export function bySweep(jobs) {
  const sweeps = new Map();
  for (const job of jobs) {
    const sweep = sweepOf(job);
    if (!sweeps.has(sweep)) sweeps.set(sweep, []);
    sweeps.get(sweep).push(job);
  }
  return sweeps;
}

/** The jobs of each row: all of a large sweep, in the place of its first; or else a single one. */
export function inRows(jobs) {
  const sweeps = bySweep(jobs);
  return jobs.flatMap((job) => {
    const sweep = sweeps.get(sweepOf(job));
    if (sweep.length < LEAST_SWEEP && !isPart(job)) return [[job]];
    return job === sweep[0] ? [sweep] : [];
  });
}
