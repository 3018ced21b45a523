// A sweep is one owner's jobs whose names differ only in their numbers, such as "ising-T=2.25" and
// "ising-T=2.3". An owner's jobs without a name count as one too.
import { LEAST_SWEEP } from "./tunables.js";

const NUMBERS = /(?:(?<![\w.])-)?\d+(?:\.\d+)?(?:e[-+]?\d+)?/g;

export const patternOf = (job) => job.name.replace(NUMBERS, "*") || "jobs without a name";

export const sweepOf = (job) => JSON.stringify([job.owner, patternOf(job)]);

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
    if (sweep.length < LEAST_SWEEP) return [[job]];
    return job === sweep[0] ? [sweep] : [];
  });
}
