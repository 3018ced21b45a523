#include "schedule/coordinator/shell/coordinators.h"

#include "schedule/tunables.h"

namespace harrow::schedule {

Coordinators::Coordinators(const NodeParts& parts)
    : parts_(parts),
      courier_(parts,
               [this](const Letter& letter, LetterFailure failure) {
                 if (const auto post = find(letter.summons.job))
                   post->on_unreachable(letter, failure);
               }),
      starter_([this](std::stop_token stop) { follow_duties(stop); }) {
  serve<Report>(parts.server, Lane::kQuick, [this](const Report& report) {
    const auto post = find(report.job);
    return post ? post->on_report(report) : Order{};
  });
}

// The posts use the courier, and the courier finds posts.
Coordinators::~Coordinators() {
  starter_ = {};
  duties_.reset();
  on_duties({});
  for (const auto& post : leaving_) post->join();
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
  std::erase_if(leaving_, [](const auto& post) { return post->has_stopped(); });
  std::erase_if(posts_, [&](const auto& entry) {
    const auto& [job, post] = entry;
    if (duties.contains(job) && post->serves(duties.at(job))) return false;
    post->relieve();
    leaving_.push_back(post);
    return true;
  });
  for (const auto& [job, duty] : duties) {
    if (std::shared_ptr<Post>& post = posts_[job]) {
      post->on_duty(duty);
    } else {
      post = std::make_shared<Post>(parts_, courier_, job, duty);
    }
  }
}

std::shared_ptr<Post> Coordinators::find(const JobId& job) {
  std::lock_guard lock(mutex_);
  const auto found = posts_.find(job);
  return found == posts_.end() ? nullptr : found->second;
}

}  // namespace harrow::schedule
