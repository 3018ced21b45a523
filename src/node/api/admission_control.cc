#include "node/api/admission_control.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/random.h"
#include "ledger/nodes/census.h"
#include "node/tunables.h"
#include "schedule/tunables.h"
#include "wire/call.h"

namespace harrow {
namespace {

using schedule::kPermitLifetime;
using schedule::kPermits;

constexpr int kUserShift = 32;

struct TakePermit {
  static constexpr char kName[] = "take-permit";
  using Reply = bool;
  std::uint64_t permit = 0;
};

struct ReturnPermit {
  static constexpr char kName[] = "return-permit";
  using Reply = Done;
  std::uint64_t permit = 0;
};

}  // namespace

AdmissionControl::AdmissionControl(const NodeParts& parts) : parts_(parts) {
  serve<TakePermit>(parts.server, Lane::kQuick, [this](const TakePermit& request) {
    const std::lock_guard lock(mutex_);
    return permits_.take(request.permit, Clock::now());
  });
  serve<ReturnPermit>(parts.server, Lane::kQuick, [this](const ReturnPermit& request) {
    const std::lock_guard lock(mutex_);
    permits_.give_back(request.permit);
    return Done{};
  });
}

bool Permits::take(std::uint64_t permit, Clock::time_point now) {
  std::erase_if(granted_, [&](const auto& each) { return now - each.second > kPermitLifetime; });
  const std::size_t own = std::ranges::count_if(
      granted_, [&](const auto& each) { return (each.first ^ permit) >> kUserShift == 0; });
  if (own < kPermits - granted_.size()) granted_[permit] = now;
  return granted_.contains(permit);
}

std::uint64_t Permits::draw(const Caller& caller) {
  return checksum(bytes_of(caller.owner), caller.administrator) << kUserShift |
         random_word() >> (64 - kUserShift);
}

// A permit whose work throws is left to lapse.
HttpResponse AdmissionControl::admit(const Caller& caller,
                                     const std::function<HttpResponse()>& work) {
  const std::optional<Address> keeper = find_keeper();
  if (!keeper) return work();
  const std::uint64_t permit = Permits::draw(caller);
  const auto granted =
      call_all(parts_.client, {*keeper}, TakePermit{permit}, {kPermitTimeout})[0].reply;
  keeper_failed_ = !granted;
  if (!granted.value_or(random_word() % kOddsWithoutKeeper == 0)) {
    return HttpResponse::error(429, "the cluster is serving many such requests; try again shortly");
  }
  const auto began = Clock::now();
  HttpResponse response = work();
  if (granted && Clock::now() - began < kPermitLifetime) {
    call_all(parts_.client, {*keeper}, ReturnPermit{permit}, {kPermitTimeout});
  }
  return response;
}

// If the census has just lost its keeper, the last known one is asked until it has a successor.
std::optional<Address> AdmissionControl::find_keeper() {
  std::unique_lock lock(mutex_);
  const auto now = Clock::now();
  if (keeper_ && now - looked_at_ < (keeper_failed_ ? kPermitTimeout : kKeeperMemory))
    return keeper_;
  looked_at_ = now;
  lock.unlock();
  const std::optional<Address> found = find_census_keeper(parts_.ledger);
  lock.lock();
  if (found) found_at_ = now;
  if (found || now - found_at_ > kKeeperMemory) keeper_ = found;
  return keeper_;
}

}  // namespace harrow
