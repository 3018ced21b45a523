// Figures as people read them, and the colour of each job.

export const number = (value) => value.toLocaleString("en");

export const count = (value, one, many = `${one}s`) =>
  `${number(value)} ${value === 1 ? one : many}`;

export function duration(seconds) {
  if (seconds < 9.95) return `${seconds.toFixed(1)} s`;
  if (seconds < 100) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export const soon = (seconds) => (seconds < 1 ? "any moment" : `in ~${duration(seconds)}`);

function scaled(value, base, units) {
  let power = 0;
  while (value >= base ** (power + 1) && power + 1 < units.length) ++power;
  const shown = value / base ** power;
  return `${Number(shown.toFixed(shown < 100 ? 1 : 0))} ${units[power]}`;
}

export const bytes = (value) => scaled(value, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);

export const flops = (value) =>
  scaled(value, 1000, ["Flop", "kFlop", "MFlop", "GFlop", "TFlop", "PFlop", "EFlop"]);

export const clock = (time) => new Date(1000 * time).toLocaleTimeString("en-GB");

export const weekday = (time) =>
  new Date(1000 * time).toLocaleDateString("en", { weekday: "short" });

export const titleOf = (job) => job.name || job.id;

const hues = new Map();

/** From green to violet, since red and amber mean trouble. Golden steps keep neighbours apart. */
export function hueOf(jobId) {
  if (!hues.has(jobId)) hues.set(jobId, Math.round(130 + 200 * ((0.6 + 0.618 * hues.size) % 1)));
  return hues.get(jobId);
}
