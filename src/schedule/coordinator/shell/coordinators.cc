#include "schedule/coordinator/shell/coordinators.h"

#include "schedule/report_relay.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

Coordinators::Coordinators(const NodeParts& parts)
    : parts_(parts),
      sender_(parts,
              [this](const Message& message, SendFailure failure) {
                if (const auto shell = find(message.join_request.job))
                  shell->on_unreachable(message, failure);
              }),
      starter_([this](std::stop_token stop) { follow_duties(stop); }) {
  const auto answer = [this](const Report& report) {
    const auto shell = find(report.job);
    return shell ? shell->on_report(report) : Order{};
  };
  serve<Report>(parts.server, Lane::kQuick, answer);
  serve<Reports>(parts.server, Lane::kQuick, [answer](const Reports& batch) {
    std::vector<Order> orders;
    std::ranges::transform(batch.reports, std::back_inserter(orders), answer);
    return orders;
  });
  serve<SaveRequest>(parts.server, Lane::kQuick, [this](const SaveRequest& request) {
    const auto shell = find(request.job);
    return !shell || shell->on_save_request(request);
  });
}

// The shells use the sender, and the sender finds shells.
Coordinators::~Coordinators() {
  starter_ = {};
  duties_.reset();
  on_duties({});
  for (const auto& shell : leaving_) shell->join();
}

// The node's name is known once it has registered.
void Coordinators::follow_duties(std::stop_token stop) {
  do {
    if (const auto self = parts_.self()) {
      duties_.emplace(parts_.ledger, job_keys::duties(self->profile.id),
                      [this](const Duties& duties) { on_duties(duties); });
      return;
    }
  } while (rest(kCallRetryInterval, stop));
}

void Coordinators::on_duties(const Duties& duties) {
  std::lock_guard lock(mutex_);
  std::erase_if(leaving_, [](const auto& shell) { return shell->has_stopped(); });
  std::erase_if(shells_, [&](const auto& entry) {
    const auto& [job, shell] = entry;
    if (duties.contains(job) && shell->serves(duties.at(job))) return false;
    shell->relieve();
    leaving_.push_back(shell);
    return true;
  });
  for (const auto& [job, duty] : duties) {
    if (std::shared_ptr<CoordinatorShell>& shell = shells_[job]) {
      shell->on_duty(duty);
    } else {
      shell = std::make_shared<CoordinatorShell>(parts_, sender_, job, duty);
    }
  }
}

std::shared_ptr<CoordinatorShell> Coordinators::find(const JobId& job) {
  std::lock_guard lock(mutex_);
  const auto found = shells_.find(job);
  return found == shells_.end() ? nullptr : found->second;
}

}  // namespace harrow::schedule
