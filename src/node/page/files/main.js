// Signs in, refreshes, and turns clicks into changes of the view. The other files draw: each is a
// function of the cluster and the view. A hidden tab asks nothing.
import { ApiError, Cluster } from "./cluster.js";
import { element, show } from "./dom.js";
import { jobLists } from "./jobs.js";
import { nodeMap } from "./nodes.js";
import { summary } from "./summary.js";
import { timeline } from "./timeline.js";
import * as tunables from "./tunables.js";
import { clock } from "./words.js";

const part = (id) => document.getElementById(id);

// What the user has chosen to see.
const view = {
  job: null,
  node: null,
  filter: "",
  span: Number(part("span").value),
  opened: new Set(), // Sweeps that show their jobs, and lists that show all their rows.
};

let wake = () => {}; // Ends the pause between refreshes.
let draw = () => {};

function drawCluster(cluster) {
  const { node, user, administrator } = cluster.health;
  const whose = administrator ? "all jobs" : `${user}'s jobs`;
  show(part("source"), `${whose} · from ${node} at ${clock(cluster.now)}`);
  show(part("summary"), summary(cluster));
  show(part("jobs"), jobLists(cluster, view));
  show(part("timeline"), timeline(cluster, view));
  show(part("nodes"), nodeMap(cluster, view));
  part("cluster").hidden = false;
}

function showTrouble(...message) {
  show(part("trouble"), message);
  part("trouble").hidden = message.length === 0;
  part("cluster").classList.toggle("stale", message.length > 0);
}

// The page may talk only to its own node, so it offers links to others.
function showFailure(error, cluster) {
  const cause = error instanceof ApiError ? `says: ${error.message}` : "does not answer";
  const links = cluster.nodes
    .filter((node) => node.alive && node.id !== cluster.health.node)
    .slice(-3)
    .map((node) => element("a", { href: `${location.protocol}//${node.address}/` }, node.id));
  const age = cluster.health && ` This is the cluster at ${clock(cluster.now)}.`;
  showTrouble(`This node ${cause}.`, age, links.length && " Other nodes:", links);
}

function pauseAfter(secondsTaken, records) {
  const seconds = Math.max(
    tunables.LEAST_PAUSE,
    tunables.PAUSE_PER_SECOND_TAKEN * secondsTaken,
    tunables.PAUSE_PER_RECORD * records,
  );
  return Math.min(seconds, tunables.LONGEST_PAUSE);
}

/** Refreshes until the token is refused. */
async function follow(cluster) {
  for (;;) {
    const woken = new Promise((resolve) => (wake = resolve));
    if (document.hidden) {
      await woken;
      continue;
    }
    const start = performance.now();
    let records = 0;
    let failure = null;
    try {
      records = await cluster.refresh({ ...view });
    } catch (error) {
      if (error.status === 401) return;
      failure = error;
    }
    const pause = pauseAfter((performance.now() - start) / 1000, records);
    if (failure) showFailure(failure, cluster);
    else showTrouble();
    draw();
    await Promise.race([woken, new Promise((resolve) => setTimeout(resolve, 1000 * pause))]);
  }
}

async function signIn(token) {
  sessionStorage.setItem("token", token);
  part("sign-in").hidden = true;
  part("sign-out").hidden = false;
  const cluster = new Cluster(token);
  draw = () => cluster.health && drawCluster(cluster);
  await follow(cluster);
  sessionStorage.setItem("refused", "true");
  signOut();
}

// Loading the page again forgets all that the token has shown.
function signOut() {
  sessionStorage.removeItem("token");
  location.reload();
}

function askForToken() {
  if (sessionStorage.getItem("refused")) showTrouble("That token is unknown, or has been revoked.");
  sessionStorage.removeItem("refused");
  part("sign-in").hidden = false;
  part("token").focus();
}

function choose(event) {
  const { job, node, open } =
    event.target.closest("[data-job], [data-node], [data-open]")?.dataset ?? {};
  if (job) view.job = view.job === job ? null : job;
  if (node) view.node = view.node === node ? null : node;
  if (open && !view.opened.delete(open)) view.opened.add(open);
  draw();
  if (job) document.querySelector(".job.chosen")?.scrollIntoView({ block: "nearest" });
  if ((job && view.job) || (node && view.node)) wake();
}

part("cluster").addEventListener("click", choose);
part("sign-out").addEventListener("click", signOut);
part("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = part("token").value.trim();
  part("token").value = "";
  showTrouble();
  signIn(token);
});
part("filter").addEventListener("input", (event) => {
  view.filter = event.target.value.trim().toLowerCase();
  draw();
});
part("span").addEventListener("change", (event) => {
  view.span = Number(event.target.value);
  wake();
});
document.addEventListener("visibilitychange", () => wake());

const savedToken = sessionStorage.getItem("token");
if (savedToken) signIn(savedToken);
else askForToken();
