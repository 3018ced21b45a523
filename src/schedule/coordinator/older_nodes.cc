// While a cluster is being upgraded, an older node may compute for a job, but only an upgraded one
// judges its result, or makes a sum again that such a judge has not trusted.
#include "schedule/coordinator/coordinator.h"

namespace harrow::schedule {

bool Coordinator::needs_upgraded_nodes() const {
  return releases_ && (repeats_sums_ || all_committed());
}

void Coordinator::on_releases(std::optional<Releases> releases, Seconds now) {
  if (over_) return;
  job_.now = now;
  releases_ = std::move(releases);
  staff();
  write_if_due();
}

std::vector<Borrowed> Coordinator::usable_idle_nodes() const {
  std::vector<Borrowed> idle = job_.idle_nodes();
  if (needs_upgraded_nodes()) {
    std::erase_if(idle, [&](const Borrowed& one) {
      return one.node != job_.settings.self && !releases_->upgraded.contains(one.node);
    });
  }
  return idle;
}

// An allocator of any release lends no excluded node. It takes those for faulty only if the demand
// has no suspects, so one is named that does not exist.
void Coordinator::exclude_older_nodes(Demand& demand) const {
  if (!excludes_older_nodes()) return;
  for (const NodeRef& node : releases_->older) {
    if (!job_.faults.excluded().contains(node)) demand.excluded.push_back(node);
  }
  if (demand.suspects.empty()) demand.suspects.emplace_back();
}

bool Coordinator::excludes_older_nodes() const {
  return needs_upgraded_nodes() && !releases_->older.empty();
}

}  // namespace harrow::schedule
