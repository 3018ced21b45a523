// The figures at the top of the page.
import { classes, element } from "./dom.js";
import { count, number, soon } from "./words.js";

const VOTERS = 5;

function tile(label, value, note, tone) {
  return element(
    "div",
    { class: classes("card tile", tone) },
    element("span", { class: "quiet" }, label),
    element("strong", {}, value),
    element("span", { class: "note" }, note),
  );
}

function nodesTile(nodes, files) {
  // One that was drained and then stopped is not missed.
  const expected = nodes.filter((node) => node.alive || !node.draining);
  const live = nodes.filter((node) => node.alive);
  const down = expected.length - live.length;
  const full = live.filter((node) => node.disk_full).length;
  const draining = live.filter((node) => node.draining).length;
  const voters = live.filter((node) => node.voter).length;
  const notes = [
    down && `${number(down)} down`,
    files.lost && `${count(files.lost, "file")} lost`,
    files.under_copied && `${count(files.under_copied, "file")} short of copies`,
    full && count(full, "full disk"),
    draining && `${number(draining)} draining`,
    voters < VOTERS && `only ${count(voters, "voter")}`,
  ];
  const value = `${number(live.length)} / ${number(expected.length)}`;
  const tone = (down || full || files.lost || voters < VOTERS) && "bad";
  return tile(
    "Nodes alive",
    value,
    notes.filter(Boolean).join(" · ") || count(voters, "voter"),
    tone,
  );
}

function busyTile(nodes) {
  const live = nodes.filter((node) => node.alive).length;
  const busy = nodes.filter((node) => node.alive && node.busy).length;
  const share = `${Math.round((100 * busy) / Math.max(live, 1))}%`;
  return tile("Nodes computing", share, `${number(live - busy)} idle`);
}

function waitingNote(queued, paused) {
  const starts = [...queued, ...paused].flatMap((job) => job.starts_in_seconds ?? []);
  const notes = [
    paused.length && `${number(paused.length)} paused`,
    starts.length && `next ${soon(Math.min(...starts))}`,
  ];
  return notes.filter(Boolean).join(" · ");
}

export function summary(cluster) {
  const jobs = [...cluster.jobs.values()];
  const [running, queued, paused, done, failed] = [
    "running",
    "queued",
    "paused",
    "done",
    "failed",
  ].map((state) => jobs.filter((job) => job.state === state));
  const recoveries = jobs.reduce((sum, job) => sum + job.stats.recoveries, 0);
  const lastHour = done.filter((job) => job.ended_at > cluster.now - 3600).length;
  const waiting = number(queued.length + paused.length);
  const failures = failed.length > 0 && `${number(failed.length)} failed`;
  return [
    nodesTile(cluster.nodes, cluster.files),
    busyTile(cluster.nodes),
    tile(
      "Running",
      number(running.length),
      `${count(recoveries, "recovery", "recoveries")} so far`,
    ),
    tile("Waiting", waiting, waitingNote(queued, paused), paused.length && "warn"),
    tile(
      "Done",
      number(done.length),
      failures || `${number(lastHour)} in the last hour`,
      failures && "bad",
    ),
  ];
}
