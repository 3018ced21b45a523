#include "store/transfer/spread.h"

#include <algorithm>
#include <deque>
#include <map>
#include <random>
#include <ranges>

#include "store/roll_call.h"
#include "store/transfer/lag.h"
#include "store/tunables.h"
#include "wire/placement.h"

namespace harrow::store {
namespace {

// One silent node is that node's fault; two suggest that their host or rack is gone.
constexpr std::size_t kSilencesOfALostHost = 2;

class Spreader {
 public:
  Spreader(HttpClient& client, const SpreadTask& task, std::stop_token stop)
      : task_(task), batch_(client, std::move(stop)), absences_(client), parts_(task.parts) {
    for (const Peer& each : task.candidates) add(each);
  }

  SpreadResult run() {
    while (true) {
      for (Part& part : parts_) attend(part);
      if (std::ranges::all_of(parts_, [](const Part& part) { return part.holder.has_value(); })) {
        for (const Part& part : parts_) result_.holders.push_back(peer(*part.holder).id);
        return result_;
      }
      if (batch_.in_flight() == 0 || give_up_on_silence() || give_up_on_stragglers())
        return result_;
      if (const auto finished = batch_.next(kSilenceCheckInterval)) settle(*finished);
    }
  }

 private:
  using Candidate = std::size_t;  // Also the tag of its request.

  struct Part {
    std::optional<Candidate> holder;
    std::vector<Candidate> trying;
  };

  const Peer& peer(Candidate candidate) const { return candidates_[candidate]; }

  void add(const Peer& each) {
    unused_.push_back(candidates_.size());
    candidates_.push_back(each);
    result_.candidates.push_back(each);
  }

  void go_beyond_sample() {
    is_sample_ = false;
    const std::vector<Peer> all = in_random_order(task_.all_candidates(), task_.candidates);
    for (const Peer& each : all | std::views::drop(task_.candidates.size())) add(each);
  }

  // Only a large file's patience is long enough to need this.
  Seconds absence(Candidate candidate) {
    if (task_.patience <= 2 * kAbsencePatience) return {};
    return absences_.of(peer(candidate), batch_.silence(candidate));
  }

  // Whether each that is trying has lagged, or been absent, for so many times its patience.
  bool all_lag(const Part& part, int times) {
    const auto lags = [&](Candidate candidate) {
      return absence(candidate) >= times * kAbsencePatience ||
             lag(batch_, candidate) >= times * task_.patience;
    };
    return std::ranges::count_if(part.trying, lags) == std::ssize(part.trying);
  }

  // Starts a node on the part if none is trying, or a rival if those that are have lagged.
  void attend(Part& part) {
    if (part.holder || (unused_.empty() && !is_sample_)) return;
    // None, then once, twice and four times the task's, as more are trying.
    const int times = (1 << part.trying.size()) / 2;
    if (!all_lag(part, times)) return;
    if (unused_.empty()) go_beyond_sample();
    if (unused_.empty()) return;

    const std::vector<const Peer*> others = places_apart_from(part);
    std::vector<const Peer*> silent = silent_;
    if (!part.trying.empty()) silent.push_back(&peer(part.trying.back()));
    const auto crowd = [&](Candidate candidate) {
      const Peer& place = peer(candidate);
      const Crowding silences = crowding_of(place, silent, 0);
      Crowding crowding = task_.is_in_archive ? crowding_in_archive(place, others)
                                              : crowding_of(place, others, parts_.size());
      // Of many parts a rack takes two as readily as one, or a small rack would get one of each
      // whole.
      if (parts_.size() > 1 + kSpareParts) crowding.in_rack /= kSpareParts;
      return std::tuple(place.draining, place.quarantined, silences.in_rack >= kSilencesOfALostHost,
                        silences.on_host >= kSilencesOfALostHost, crowding);
    };
    const Candidate chosen = std::ranges::min(unused_, {}, crowd);
    if (!part.trying.empty()) {
      const bool worse_host = crowd(chosen) > crowd(part.trying.back());
      if (worse_host && !all_lag(part, times * kPatienceForAHost)) return;
      silent_ = silent;
    }
    std::erase(unused_, chosen);
    start(part, chosen);
  }

  void start(Part& part, Candidate candidate) {
    std::optional<HttpCall> call = task_.request(&part - parts_.data(), peer(candidate));
    if (!call) return award(part, candidate);
    refusals_.erase(candidate);
    send(part, candidate, std::move(*call));
  }

  void send(Part& part, Candidate candidate, HttpCall call) {
    call.timeout = kLongestTransfer;
    batch_.start(candidate, std::move(call));
    part.trying.push_back(candidate);
  }

  std::vector<const Peer*> places_apart_from(const Part& part) const {
    std::vector<const Peer*> places;
    for (const Part& other : parts_) {
      if (&other == &part) continue;
      if (other.holder) places.push_back(&peer(*other.holder));
      for (const Candidate candidate : other.trying) places.push_back(&peer(candidate));
    }
    return places;
  }

  void settle(const HttpBatch::Finished& finished) {
    for (Part& part : parts_) {
      if (std::erase(part.trying, finished.tag) == 0) continue;
      if (finished.result.ok()) return award(part, finished.tag);
      const auto [refusal, is_first] =
          refusals_.try_emplace(finished.tag, finished.result.error_message());
      if (is_first && task_.after_refusal && !finished.result.failure) {
        return send(part, finished.tag, task_.after_refusal(peer(finished.tag)));
      }
      note_failure(finished.tag, refusal->second);
    }
  }

  void award(Part& part, Candidate winner) {
    part.holder = winner;
    ++awarded_;
    awarded_after_ = Clock::now() - began_;
    for (const Candidate loser : std::exchange(part.trying, {})) {
      batch_.cancel(loser);
      unused_.push_back(loser);  // It may only have been slow, and another part may need it.
    }
  }

  bool give_up_on_silence() {
    bool hopeless = false;
    for (const Part& part : parts_) {
      const auto is_heard = [&](Candidate candidate) {
        return absence(candidate) < kGiveUpAfter && batch_.silence(candidate) < task_.give_up_after;
      };
      if (part.trying.empty() || std::ranges::count_if(part.trying, is_heard) > 0) continue;
      hopeless = true;
      for (const Candidate candidate : part.trying) {
        note_failure(candidate,
                     fmt::format("silent for {:.0f} s", batch_.silence(candidate).count()));
      }
    }
    return hopeless;
  }

  bool give_up_on_stragglers() {
    if (awarded_ < task_.enough || !unused_.empty()) return false;
    const Seconds spent = Clock::now() - began_;
    if (spent < task_.patience + kStragglerRatio * awarded_after_) return false;
    for (const Part& part : parts_) {
      for (const Candidate candidate : part.trying) {
        note_failure(candidate, fmt::format("unfinished after {:.3g} s", spent.count()));
      }
    }
    return true;
  }

  void note_failure(Candidate candidate, std::string_view cause) {
    result_.failed.insert(peer(candidate).id);
    result_.last_error = fmt::format("node {}: {}", peer(candidate).id, cause);
  }

  const SpreadTask& task_;
  std::deque<Peer> candidates_;  // They stay in place, since `silent_` refers to them.
  bool is_sample_ = task_.all_candidates != nullptr;
  HttpBatch batch_;
  Absences absences_;
  std::vector<Part> parts_;
  std::vector<Candidate> unused_;
  std::map<Candidate, std::string> refusals_;  // Why each did not take its part.
  std::vector<const Peer*> silent_;            // Each has been given a rival.
  const Clock::time_point began_ = Clock::now();
  std::size_t awarded_ = 0;
  Seconds awarded_after_{};  // The last of those.
  SpreadResult result_;
};

}  // namespace

SpreadResult spread(HttpClient& client, const SpreadTask& task, std::stop_token stop) {
  return Spreader(client, task, std::move(stop)).run();
}

std::vector<Peer> in_random_order(std::vector<Peer> peers, const std::vector<Peer>& first) {
  std::ranges::shuffle(peers, std::minstd_rand(std::random_device()()));
  peers.insert(peers.begin(), first.begin(), first.end());
  std::set<NodeId> ids;
  std::set<Address> addresses;
  std::erase_if(peers, [&](const Peer& peer) {
    return !ids.insert(peer.id).second || !addresses.insert(peer.address).second;
  });
  return peers;
}

}  // namespace harrow::store
