#include "node/care/hand_over.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rest.h"
#include "ledger/entries.h"
#include "ledger/jobs/keys.h"
#include "ledger/roles/election.h"
#include "ledger/tunables.h"
#include "node/care/drain.h"
#include "node/config.h"
#include "node/tunables.h"

namespace harrow {
namespace {

using Duties = std::vector<std::string>;

void give_notice(Ledger& ledger, const NodeId& node) {
  mark_as_leaving(ledger, node);
  for (const Tenure& tenure : read_tenures(ledger)) {
    if (tenure.holder == node) resign(ledger, tenure);
  }
}

bool cluster_stays(Ledger& ledger) {
  const std::vector<NodeProfile> sample = sample_live_nodes(ledger);
  return std::cmp_greater_equal(std::ranges::count(sample, false, &NodeProfile::draining),
                                kLeastNodes);
}

// Those of other nodes that are leaving. They need the ledger to save.
Duties gangs_still_saving(Ledger& ledger) {
  Duties duties;
  ledger.scan(job_keys::kLoans, [&](const Entry& entry) {
    if (decode<Loan>(entry.value).recalled.empty()) return;
    duties.push_back(
        fmt::format("job {} is saving", job_keys::job_in(entry.key, job_keys::kLoans)));
  });
  return duties;
}

// The cheap questions come first, since many nodes may be asking.
Duties what_is_left(const NodeParts& parts, const NodeId& node) {
  if (Duties work = work_of(parts.ledger, node); !work.empty()) return work;
  if (cluster_stays(parts.ledger)) return read_drain(parts, node).value_or(Drain{}).duties;
  return parts.may_allocate() ? gangs_still_saving(parts.ledger) : Duties{};
}

}  // namespace

void hand_over(const NodeParts& parts, const std::stop_token& stop) {
  const std::optional<LiveNode> self = parts.self();
  if (!self) return;
  const Clock::time_point began = Clock::now();
  Clock::time_point answered_at = began, asked_at;
  bool has_given_notice = false;
  Duties left;
  do {
    asked_at = Clock::now();
    try {
      if (!has_given_notice) give_notice(parts.ledger, self->profile.id);
      has_given_notice = true;
      left = what_is_left(parts, self->profile.id);
      answered_at = Clock::now();
    } catch (const Error& error) {
      left = {error.what()};
      if (Clock::now() - answered_at >= kHandOverPatience) break;
    }
    if (left.empty()) {
      return spdlog::info("handed over in {:.1f} s", Seconds(Clock::now() - began).count());
    }
  } while (rest(kHandOverPollPeriod + (Clock::now() - asked_at), stop));
  spdlog::warn("could not hand everything over: {}", fmt::join(left, "; "));
}

}  // namespace harrow
