// What the page knows of the cluster, and the requests that keep it fresh. Only this file talks
// to the node. The token travels in a header alone.
import * as tunables from "./tunables.js";

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export class Cluster {
  health = null; // Has the node's clock, which is used in place of the browser's.
  nodes = [];
  files = {}; // How many need repair.
  jobs = new Map(); // By id. Only the chosen job has its gangs.
  usage = new Map(); // By node: its last reading, and when it was asked.
  #token;
  #span = 0;
  #fullReadAt = 0;

  constructor(token) {
    this.#token = token;
  }

  get now() {
    return this.health.time;
  }

  /** Reads what `view` shows, and returns how many records that took. */
  async refresh(view) {
    const health = await this.#get("v1/health");
    const list = this.health ? this.#getUnlessBusy("v1/nodes") : this.#get("v1/nodes");
    const { nodes, files } = (await list) ?? this;
    const read = await this.#readJobs(health.time, view.span);
    if (view.job) await this.#readJob(view.job);
    this.health = health;
    this.nodes = nodes;
    this.files = files;
    await this.#readUsage(view);
    return nodes.length + read;
  }

  /** The node's memory and disk, if it was asked lately and answered. */
  readingOf(node) {
    const usage = this.usage.get(node.id);
    const fresh = node.alive && usage && this.now - usage.askedAt < tunables.READING_LIFETIME;
    return fresh ? usage.reading : undefined;
  }

  async #get(path) {
    const response = await fetch(path, {
      headers: { Authorization: `Bearer ${this.#token}` },
      cache: "no-store",
      signal: AbortSignal.timeout(1000 * tunables.PATIENCE),
    });
    const body = await response.json();
    if (!response.ok) throw new ApiError(response.status, body.error);
    return body;
  }

  // A busy cluster turns expensive requests away. What is shown then waits for the next refresh.
  async #getUnlessBusy(path) {
    try {
      return await this.#get(path);
    } catch (error) {
      if (error.status !== 429) throw error;
      return null;
    }
  }

  async #listJobs(since) {
    const jobs = new Map();
    for (let after = ""; after !== undefined; ) {
      const page = await this.#get(`v1/jobs?brief=true&since=${since}&paged=true&after=${after}`);
      for (const job of page.jobs) jobs.set(job.id, job);
      after = page.next;
    }
    return jobs;
  }

  async #readJobs(now, span) {
    if (this.health && span === this.#span && now - this.#fullReadAt < tunables.FULL_READ_PERIOD) {
      const recent = await this.#listJobs(this.now - tunables.CLOCK_SLACK);
      const ended = [...this.jobs.values()].filter((job) => !job.ended_at && !recent.has(job.id));
      if (ended.length <= tunables.JOBS_READ_SINGLY) {
        for (const job of ended) await this.#readJob(job.id);
        for (const [id, job] of recent) this.jobs.set(id, job);
        return recent.size;
      }
    }
    this.jobs = await this.#listJobs(now - span);
    this.#span = span;
    this.#fullReadAt = now;
    return this.jobs.size;
  }

  async #readJob(id) {
    try {
      this.jobs.set(id, await this.#get(`v1/jobs/${encodeURIComponent(id)}`));
    } catch (error) {
      if (error.status !== 404) throw error;
      this.jobs.delete(id);
    }
  }

  // The chosen node first, and then those that were asked longest ago.
  #nodesToAsk(view) {
    const small = this.nodes.length <= tunables.SMALL_CLUSTER;
    const turn = (node) => (node.id === view.node ? -1 : (this.usage.get(node.id)?.askedAt ?? 0));
    return this.nodes
      .filter((node) => node.alive)
      .filter((node) => small || node.id === view.node || node.jobs.includes(view.job))
      .sort((one, other) => turn(one) - turn(other))
      .slice(0, tunables.NODES_ASKED)
      .map((node) => node.id);
  }

  async #readUsage(view) {
    const ids = this.#nodesToAsk(view);
    if (ids.length === 0) return;
    const reply = await this.#getUnlessBusy(`v1/usage?nodes=${encodeURIComponent(ids.join(","))}`);
    if (!reply) return;
    for (const id of ids) {
      this.usage.set(id, { askedAt: this.now, reading: reply.usage.find((one) => one.id === id) });
    }
  }
}
