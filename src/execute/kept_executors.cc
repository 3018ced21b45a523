#include "execute/kept_executors.h"

#include <array>
#include <deque>

#include "plan/memory_bound.h"

namespace harrow {
namespace {

constexpr double kMostFlops = 2e8;
constexpr Bytes kMostPoolBytes = 4 * MiB, kMostPhaseBytes = 4 * MiB;  // Of each executor.
constexpr std::size_t kMostPlans = 8;

}  // namespace

struct KeptExecutors::Entry : Supervisor {
  void check_alive() override { supervisor->check_alive(); }
  void reached(const Position& position, const ExecutionStats& so_far) override {
    supervisor->reached(position, so_far);
  }

  Plan plan;
  std::string key;  // The plan, but for its leaves' identity and its checks' seed.
  Supervisor* supervisor = nullptr;
  std::array<std::optional<Executor>, 2> executors;
};

namespace {

thread_local std::deque<std::unique_ptr<KeptExecutors::Entry>> kept;  // The last used comes first.

}  // namespace

bool is_small(const Plan& plan) {
  return !plan.sampling && !plan.checks.audited && plan.prediction.flops <= kMostFlops &&
         plan.slices == 1 && bound_memory(plan.program, 1).pool() <= kMostPoolBytes;
}

KeptExecutors::KeptExecutors(const Plan& plan, const LeafFile& leaf_file, Supervisor& supervisor)
    : leaf_file_(leaf_file), entry_(std::make_unique<Entry>()) {
  entry_->plan = plan;
  entry_->plan.leaf_identity.reset();
  entry_->plan.checks.seed = 0;
  entry_->key = encode_plan(entry_->plan);
  if (const auto found = std::ranges::find(kept, entry_->key, &Entry::key); found != kept.end()) {
    entry_ = std::move(*found);
    kept.erase(found);
  }
  entry_->plan.leaf_identity = plan.leaf_identity;
  entry_->plan.checks.seed = plan.checks.seed;
  entry_->supervisor = &supervisor;
}

KeptExecutors::~KeptExecutors() = default;

Executor& KeptExecutors::executor(std::size_t number) {
  std::optional<Executor>& executor = entry_->executors.at(number);
  if (executor) {
    executor->use_leaves(leaf_file_);
    return *executor;
  }
  return executor.emplace(ExecutorSetup{.plan = entry_->plan,
                                        .leaf_file = leaf_file_,
                                        .supervisor = *entry_,
                                        .room_for_all_phases = kMostPhaseBytes});
}

void KeptExecutors::keep() && {
  for (std::optional<Executor>& executor : entry_->executors) {
    if (executor) executor->use_leaves(std::nullopt);
  }
  kept.push_front(std::move(entry_));
  if (kept.size() > kMostPlans) kept.pop_back();
}

void KeptExecutors::forget_all() {
  kept.clear();
}

}  // namespace harrow
