// The nodes, by host: a square for each, in the colour of its job and filled as far as its memory.
import { classes, element, facts, legend, percent } from "./dom.js";
import { bytes, count, hueOf, number, titleOf } from "./words.js";

// With more hosts than this, their names would crowd out their nodes.
const MOST_NAMED_HOSTS = 48;

const LEGEND = [
  ["node busy", "computing, filled by memory"],
  ["node idle", "idle"],
  ["node idle voter", "voter"],
  ["node idle draining", "draining"],
  ["node idle disk_full", "full disk"],
  ["node down", "down"],
];

const squareSize = (nodes) => (nodes <= 64 ? 24 : nodes <= 256 ? 18 : 12); // Pixels.

function stateOf(node) {
  if (!node.alive) return node.draining ? "gone" : "down";
  return node.busy ? "busy" : "idle";
}

const marksOf = (node) =>
  ["voter", "draining", "quarantined", "disk_full"].filter((mark) => node.alive && node[mark]);

function healthOf(node) {
  const words = { gone: "drained and stopped", busy: "computing", disk_full: "disk full" };
  return [stateOf(node), ...marksOf(node)].map((word) => words[word] ?? word).join(", ");
}

// A node that has not been asked is shown with the peak of its job's members, from the ledger.
function memoryOf(node, cluster) {
  const cap = bytes(node.memory);
  const used = cluster.readingOf(node)?.memory_used;
  if (used) return { used, text: `${bytes(used)} of ${cap}` };
  const peak = node.alive && cluster.jobs.get(node.jobs[0])?.stats.peak_node_bytes;
  if (peak) return { used: peak, text: `cap of ${cap}; its job's peak is ${bytes(peak)}` };
  return { used: 0, text: `cap of ${cap}` };
}

function square(node, cluster, view) {
  const memory = memoryOf(node, cluster);
  const label = `${node.id} on ${node.host}: ${healthOf(node)}\nmemory: ${memory.text}`;
  const job = node.jobs[0];
  const spotlight = cluster.jobs.get(view.job)?.state === "running";
  return element("button", {
    class: classes(
      "node",
      stateOf(node),
      ...marksOf(node),
      node.busy && !job && "foreign",
      node.id === view.node && "chosen",
      node.alive && spotlight && job !== view.job && "faded",
    ),
    "data-node": node.id,
    title: label,
    style: {
      "--used": percent(Math.min(1, memory.used / node.memory)),
      ...(job && { "--hue": hueOf(job) }),
    },
  });
}

function host(name, nodes, cluster, view) {
  const live = nodes.filter((node) => node.alive);
  const caps = bytes(live.reduce((sum, node) => sum + node.memory, 0));
  const figures =
    nodes.length > 1 ? `${number(live.length)} of ${number(nodes.length)} alive · ${caps}` : caps;
  return element(
    "div",
    { class: "host" },
    element("p", {}, element("b", {}, name), element("small", {}, figures)),
    element(
      "div",
      {},
      nodes.map((node) => square(node, cluster, view)),
    ),
  );
}

function details(node, cluster) {
  const reading = cluster.readingOf(node);
  const jobs = node.jobs.map((id) => titleOf(cluster.jobs.get(id) ?? { id }));
  const list = facts([
    ["Node", `${node.id} on ${node.host}, at ${node.address}`],
    ["Health", healthOf(node)],
    ["Memory", memoryOf(node, cluster).text],
    ["Disk", reading && `${bytes(reading.disk_free)} free of ${bytes(node.disk_size)}`],
    ["Threads", `${number(node.threads)}, on a host of ${count(node.host_cores, "core")}`],
    ["Job", jobs.join(", ") || (node.busy && "another user's")],
  ]);
  return element("div", { class: "details" }, list);
}

export function nodeMap(cluster, view) {
  const hosts = new Map();
  for (const node of cluster.nodes) {
    if (!hosts.has(node.host)) hosts.set(node.host, []);
    hosts.get(node.host).push(node);
  }
  const names = [...hosts.keys()].sort(new Intl.Collator("en", { numeric: true }).compare);
  const kind = classes("hosts", hosts.size > MOST_NAMED_HOSTS && "nameless");
  const style = { "--size": `${squareSize(cluster.nodes.length)}px` };
  const chosen = cluster.nodes.find((node) => node.id === view.node);
  return [
    element(
      "div",
      { class: kind, style },
      names.map((name) => host(name, hosts.get(name), cluster, view)),
    ),
    legend(LEGEND),
    chosen && details(chosen, cluster),
  ];
}
