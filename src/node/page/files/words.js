// Figures as people read them, and the colour of each job.
import { LARGEST_HIDDEN_PART } from "./tunables.js";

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

/** mantissa * 2^exp2 in decimal, even far beyond the range of a double. */
function decimal(mantissa, exp2, digits) {
  if (mantissa === 0) return "0";
  const log10 = exp2 * Math.log10(2);
  const whole = Math.floor(log10);
  const [figures, rest] = (mantissa * 10 ** (log10 - whole)).toExponential(digits - 1).split("e");
  const exponent = Number(rest) + whole;
  if (Math.abs(exponent) < 5) return String(Number(`${figures}e${exponent}`));
  return `${Number(figures)}e${exponent > 0 ? "+" : ""}${exponent}`;
}

/** For a result that is not one number. */
function outline({ kind, shape, environments }) {
  if (shape.length) return `array of ${shape.join(" × ")}`;
  if (kind === "readings") return `array of ${environments + 1}`;
  return kind === "means" ? "means, which Python fetches" : "several values";
}

/** A result's value, without a real or imaginary part that is only the other's rounding error. */
export function answer(result, digits) {
  const { number: parts, exp2, error_estimate } = result;
  if (!parts) return outline(result);
  const noise = Math.hypot(...parts) * Math.min(error_estimate ?? Infinity, LARGEST_HIDDEN_PART);
  const [real, imaginary] = parts.map((part) => (Math.abs(part) > noise ? part : 0));
  const text = (part) => decimal(part, exp2, digits);
  if (!imaginary) return text(real);
  if (!real) return `${text(imaginary)}i`;
  return `${text(real)} ${imaginary < 0 ? "−" : "+"} ${text(Math.abs(imaginary))}i`;
}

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
