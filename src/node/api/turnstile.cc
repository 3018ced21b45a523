#include "node/api/turnstile.h"

#include "base/random.h"
#include "ledger/nodes/census.h"
#include "node/tunables.h"
#include "wire/call.h"

namespace harrow {
namespace {

struct TakePass {
  static constexpr char kName[] = "take-pass";
  using Reply = bool;
  std::uint64_t pass = 0;
};

struct ReturnPass {
  static constexpr char kName[] = "return-pass";
  using Reply = Done;
  std::uint64_t pass = 0;
};

}  // namespace

Turnstile::Turnstile(const NodeParts& parts) : parts_(parts) {
  serve<TakePass>(parts.server, Lane::kQuick,
                  [this](const TakePass& request) { return grant(request.pass); });
  serve<ReturnPass>(parts.server, Lane::kQuick, [this](const ReturnPass& request) {
    const std::lock_guard lock(mutex_);
    passes_.erase(request.pass);
    return Done{};
  });
}

// A pass whose work throws is left to lapse.
HttpResponse Turnstile::pass(const std::function<HttpResponse()>& work) {
  const std::optional<Address> keeper = find_keeper();
  if (!keeper) return work();
  const std::uint64_t pass = random_word();
  const auto granted = call_all(parts_.client, {*keeper}, TakePass{pass}, {kPassTimeout})[0].reply;
  keeper_failed_ = !granted;
  if (!granted.value_or(random_word() % kOddsWithoutKeeper == 0)) {
    return HttpResponse::error(429, "the cluster is serving many such requests; try again shortly");
  }
  const auto began = Clock::now();
  HttpResponse response = work();
  if (granted && Clock::now() - began < kPassLifetime) {
    call_all(parts_.client, {*keeper}, ReturnPass{pass}, {kPassTimeout});
  }
  return response;
}

// One that was found lately serves until the census has a successor.
std::optional<Address> Turnstile::find_keeper() {
  std::unique_lock lock(mutex_);
  const auto now = Clock::now();
  if (keeper_ && now - looked_at_ < (keeper_failed_ ? kPassTimeout : kKeeperMemory)) return keeper_;
  looked_at_ = now;
  lock.unlock();
  const std::optional<Address> found = find_census_keeper(parts_.ledger);
  lock.lock();
  if (found) found_at_ = now;
  if (found || now - found_at_ > kKeeperMemory) keeper_ = found;
  return keeper_;
}

bool Turnstile::grant(std::uint64_t pass) {
  const std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  std::erase_if(passes_, [&](const auto& each) { return now - each.second > kPassLifetime; });
  if (passes_.size() < kPasses) passes_[pass] = now;
  return passes_.contains(pass);
}

}  // namespace harrow
