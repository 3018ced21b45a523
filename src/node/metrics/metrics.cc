#include "node/metrics/metrics.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/counters.h"
#include "base/timesheet.h"
#include "base/version.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "ledger/nodes/full_disks.h"
#include "ledger/roles/election.h"
#include "node/api/json_forms.h"
#include "node/api/json_list.h"
#include "node/care/repairer.h"

namespace harrow {
namespace {

// A page in Prometheus's text format. Names get the prefix "harrow_". One that ends in "_total" is
// a counter, and any other a gauge.
class Exposition {
 public:
  void add(std::string_view name, std::string_view help, double value) {
    describe(name, help);
    text_ += fmt::format("harrow_{} {}\n", name, value);
  }

  // One series for each value of `label`. These values are our own words, and are not escaped.
  void add(std::string_view name, std::string_view help, std::string_view label,
           const std::map<std::string, double>& values) {
    describe(name, help);
    for (const auto& [word, value] : values) {
      text_ += fmt::format("harrow_{}{{{}=\"{}\"}} {}\n", name, label, word, value);
    }
  }

  HttpResponse finish() {
    return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = std::move(text_)};
  }

 private:
  void describe(std::string_view name, std::string_view help) {
    text_ += fmt::format("# HELP harrow_{0} {1}\n# TYPE harrow_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }

  std::string text_;
};

void add_work(Exposition& page) {
  page.add("node_flops_total", "Flops computed, work that was lost included.", counters.flops);
  page.add("node_sent_bytes_total", "Sent to other members of gangs.", counters.bytes_sent);
  page.add("node_checkpoint_bytes_total", "Captured for checkpoints.", counters.checkpoint_bytes);
  page.add("node_gang_seconds_total", "Time spent as a member of gangs.", "activity",
           {{"computing", counters.computing_seconds},
            {"waiting", counters.waiting_seconds},
            {"checkpointing", counters.checkpointing_seconds}});
  page.add("node_jobs_total", "Jobs that it accepted, or coordinated to their end.", "event",
           {{"accepted", counters.jobs_accepted},
            {"done", counters.jobs_done},
            {"failed", counters.jobs_failed}});
  page.add("node_broken_gangs_total", "Gangs that broke under its coordinators.",
           counters.gangs_broken);
}

HttpResponse node_page(const NodeConfig& config, const NodeParts& parts,
                       const LedgerService& ledger_service) {
  Exposition page;
  page.add("build_info", "Always 1.", "version", {{own_version().text(), 1}});
  page.add("node_ready", "1 if it is registered and fit, and the ledger answers it.",
           parts.self() && ledger_service.trouble().empty() && !ledger_service.holds_idle_vote());
  page.add("node_voter", "1 if its etcd member votes.", ledger_service.is_voter());
  page.add("node_busy", "1 if it is in a gang.", parts.gang_memory.has_gang());
  page.add("node_memory_bytes", "Its private memory, which the cap bounds.", private_memory());
  page.add("node_memory_cap_bytes", "Its memory cap.", config.memory_cap);
  page.add("node_disk_free_bytes", "The room left for its store.", parts.disk.available());
  page.add("node_disk_size_bytes", "What its store could hold if it were empty.",
           ledger_service.profile().disk_size);
  add_work(page);
  return page.finish();
}

void add_nodes(Exposition& page, Ledger& ledger) {
  std::map<std::string, double> states{{"serving", 0}, {"draining", 0}, {"down", 0}, {"gone", 0}};
  double voters = 0;
  for (const NodeStatus& node : read_all_nodes(ledger)) {
    const bool drained = node.profile.draining;
    ++states[node.alive ? (drained ? "draining" : "serving") : (drained ? "gone" : "down")];
    voters += node.voter;
  }
  page.add("cluster_nodes", "Nodes. One that is gone was drained, and has stopped.", "state",
           states);
  page.add("cluster_voters", "Voters that have caught up. There should be five.", voters);
  page.add("cluster_full_disks", "Live nodes whose disks are full.",
           ledger.read_page({.prefix = kFullDiskPrefix, .limit = 1}).total);
}

void add_jobs(Exposition& page, Ledger& ledger) {
  std::map<std::string, double> states{{"queued", 0}, {"running", 0}, {"paused", 0}};
  Seconds longest_wait{};
  double members = 0;
  list_unfinished_jobs(ledger, [&](const JobStatus& job) {
    ++states[std::string(name_of(job.state))];
    if (job.state == JobState::kQueued) {
      longest_wait = std::max(longest_wait, job.queued_time(wall_now()));
    }
    for (const GangStatus& gang : job.gangs) members += gang.members.size();
  });
  page.add("cluster_jobs", "Unfinished jobs.", "state", states);
  page.add("cluster_longest_wait_seconds", "Of the jobs that have yet to start.",
           longest_wait.count());
  page.add("cluster_busy_nodes", "Nodes in gangs.", members);
}

HttpResponse cluster_page(const NodeConfig& config, Ledger& ledger) {
  Exposition page;
  add_nodes(page, ledger);
  add_jobs(page, ledger);
  const FileCounts files = read_file_counts(ledger);
  page.add(
      "cluster_files",
      "Files with one or two good copies, with none, or with three too close together.", "state",
      {{"under_copied", files.under_copied}, {"lost", files.lost}, {"misplaced", files.misplaced}});
  page.add("cluster_job_limit", "Unfinished jobs at which more are refused.", config.queue_limit);
  return page.finish();
}

// The repairer is marked, since there is one, and another within seconds if it fails.
HttpResponse targets_page(const NodeParts& parts) {
  const auto repairer = find_tenure(parts.ledger, kRepairerRole);
  JsonList list(parts.disk);
  for (const NodeStatus& node : read_all_nodes(parts.ledger)) {
    const NodeProfile& profile = node.profile;
    if (!node.alive && profile.draining) continue;
    nlohmann::json labels{{"node", profile.id.value}, {"host", profile.host}};
    if (repairer && repairer->holder == profile.id) labels["__meta_harrow_repairer"] = "true";
    list.add(to_text({{"targets", nlohmann::json::array({profile.address})}, {"labels", labels}}));
  }
  return list.finish();
}

std::vector<Stint> stints_of(const Caller& caller, Ledger& ledger) {
  std::vector<Stint> stints = timesheet().stints();
  if (caller.administrator) return stints;
  const std::string index = job_keys::jobs_of(caller.owner);
  std::set<std::string> keys, own;
  for (const Stint& stint : stints) keys.insert(index + stint.job.value);
  for (const std::optional<Entry>& entry : ledger.get_all({keys.begin(), keys.end()})) {
    if (entry) own.insert(entry->key);
  }
  std::erase_if(stints, [&](const Stint& stint) { return !own.contains(index + stint.job.value); });
  return stints;
}

HttpResponse timesheet_page(const NodeParts& parts, const Caller& caller) {
  JsonList list("stints", parts.disk);
  for (const Stint& stint : stints_of(caller, parts.ledger)) {
    list.add(to_text({{"activity", name_of(stint.activity)},
                      {"job", stint.job.value},
                      {"members", stint.members},
                      {"run", stint.run},
                      {"began", stint.began},
                      {"seconds", stint.seconds},
                      {"processor_seconds", stint.processor_seconds},
                      {"sending", stint.sending},
                      {"awaiting_data", stint.awaiting_data},
                      {"voting", stint.voting},
                      {"checkpointing", stint.checkpointing},
                      {"flops", stint.flops},
                      {"bytes_sent", stint.bytes_sent}}));
  }
  return list.finish();
}

}  // namespace

void serve_metrics(const NodeConfig& config, const NodeParts& parts,
                   const LedgerService& ledger_service) {
  const auto add = [&](const char* path, auto make_page) {
    const bool needs_no_ledger = path == std::string_view("/metrics");
    parts.server.route(
        {.method = "GET",
         .path = path,
         .access = Access::kUser,
         .lane = Lane::kSlow,
         .tolerates_outage = needs_no_ledger},
        [make_page](const HttpRequest& request) { return make_page(request.caller); });
  };
  add("/metrics", [&](const Caller&) { return node_page(config, parts, ledger_service); });
  add("/metrics/cluster", [&](const Caller&) { return cluster_page(config, parts.ledger); });
  add("/metrics/targets", [&](const Caller&) { return targets_page(parts); });
  add("/v1/timesheet", [&](const Caller& caller) { return timesheet_page(parts, caller); });
}

}  // namespace harrow
