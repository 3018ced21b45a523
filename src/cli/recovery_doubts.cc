#include "cli/recovery_doubts.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/rest.h"
#include "ledger/tunables.h"
#include "node/archive/holdings.h"
#include "node/archive/lost_files.h"
#include "node/archive/tunables.h"

namespace harrow {
namespace {

constexpr LeaseId kNoNeedToWait{-1};
constexpr std::size_t kMostNamedJobs = 20;

// A node of an earlier release has none, and is taken to have its disk and to need no waiting for.
Testimonies testimonies_of(HttpClient& client, const std::vector<Address>& nodes) {
  const auto answers = call_all(client, nodes, archive::AskForTestimony{}, {kDiskOrderTimeout});
  Testimonies testimonies;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (const auto& reply = answers[i].reply) {
      testimonies[nodes[i]] = *reply;
    } else if (is_unknown_call(answers[i].error)) {
      testimonies[nodes[i]].has_served = true;
      testimonies[nodes[i]].reviewed_under = kNoNeedToWait;
    }
  }
  return testimonies;
}

// The ledger does not wait for a node that is slow to register, but what only that one holds is
// not back until it has.
std::string doubt_about_nodes(HttpClient& client, const RecoveryPlan& plan,
                              const Testimonies& before) {
  std::string doubt = archive::doubt_from(plan.reports, before);
  if (!doubt.empty()) return doubt;
  const auto nodes = std::views::keys(before);
  Testimonies heard;
  const auto began = Clock::now();
  do {
    for (const auto& [node, now] : testimonies_of(client, {nodes.begin(), nodes.end()})) {
      if (!before.contains(node) || now.reviewed_under == LeaseId{}) continue;
      const archive::Testimony& then = before.at(node);
      if (now.reviewed_under != then.reviewed_under || now.reviewed_under == kNoNeedToWait) {
        heard[node] = then;
      }
    }
    doubt = archive::doubt_from(plan.reports, heard);
  } while (!doubt.empty() && Clock::now() - began < archive::kLateHolderPatience &&
           rest(kRetryInterval, {}));
  return doubt;
}

// From the first node that answers. Those of an earlier release cannot tell.
std::string ask_any(const RecoveryPlan& plan,
                    const std::function<std::string(const Address&)>& doubt_of) {
  std::string failure;
  for (const std::string& node : plan.nodes) {
    try {
      return doubt_of(Address::parse(node));
    } catch (const Error& error) {
      if (!is_unknown_call(error.what())) failure = error.what();
    }
  }
  return failure.empty() ? "" : fmt::format("no node says whether all was restored ({})", failure);
}

std::string doubt_about_counts(HttpClient& client, const Address& node) {
  const std::string missing = call(client, node, archive::AskWhatIsMissing{});
  return missing.empty() ? "" : fmt::format("at least {} could not be restored", missing);
}

std::set<JobId> jobs_without_files(HttpClient& client, const Address& node) {
  archive::LostFiles page;
  std::set<JobId> jobs;
  do {
    page = call(client, node, archive::AskForLostFiles{page.last_key}, {kDiskOrderTimeout});
    jobs.merge(page.jobs);
  } while (!page.last_key.empty());
  return jobs;
}

// It waits while the nodes are still reporting copies that the ledger did not know of.
std::string doubt_about_files(HttpClient& client, const Address& node) {
  std::set<JobId> jobs = jobs_without_files(client, node);
  for (auto found_at = Clock::now();
       !jobs.empty() && Clock::now() - found_at < archive::kRestorationQuiet;) {
    rest(kRetryInterval, {});
    const std::size_t earlier = jobs.size();
    jobs = jobs_without_files(client, node);
    if (jobs.size() < earlier) found_at = Clock::now();
  }
  if (jobs.empty()) return "";
  return fmt::format("no live node has the result or the inputs of {}: {}{}",
                     format_count(jobs.size(), "job"),
                     fmt::join(jobs | std::views::take(kMostNamedJobs), ", "),
                     jobs.size() > kMostNamedJobs ? " and others" : "");
}

}  // namespace

// A roster names only a few nodes. Their notes name the trustees, who may know of further ones.
Testimonies ask_for_testimonies(HttpClient& client, const RecoveryPlan& plan) {
  const auto answering = std::views::keys(plan.reports);
  std::vector<Address> nodes(answering.begin(), answering.end());
  std::set<Address> asked(nodes.begin(), nodes.end());
  Testimonies testimonies;
  while (!nodes.empty()) {
    testimonies.merge(testimonies_of(client, std::exchange(nodes, {})));
    const archive::Quorum quorum = archive::pledged_quorum(plan.reports, testimonies);
    for (const Address& node : std::views::values(quorum.trustees)) {
      if (asked.insert(node).second) nodes.push_back(node);
    }
  }
  return testimonies;
}

std::vector<std::string> doubts_after(HttpClient& client, const RecoveryPlan& plan,
                                      const Testimonies& before) {
  std::vector doubts{ask_any(plan, std::bind_front(doubt_about_counts, std::ref(client))),
                     doubt_about_nodes(client, plan, before),
                     ask_any(plan, std::bind_front(doubt_about_files, std::ref(client)))};
  std::erase(doubts, "");
  return doubts;
}

}  // namespace harrow
