#include "plan/order/search.h"

#include <algorithm>
#include <future>
#include <limits>
#include <map>

#include "plan/order/anneal.h"
#include "plan/order/greedy.h"
#include "plan/order/path.h"
#include "plan/order/slicing.h"
#include "plan/order/sweep.h"
#include "plan/order/tunables.h"

namespace harrow::order {
namespace {

// Slices `tree` further and further, entering each stage, until no later one could win. `repair`
// adapts the tree after each slice. Returns the least time of a stage that fits.
double enter_slicings(Tree& tree, Start start, Contest& contest, Random& random,
                      const std::function<void()>& repair) {
  const Scoring& scoring = tree.scoring();
  double least = std::numeric_limits<double>::infinity();
  for (bool exhausted = false;;) {
    const Totals totals = tree.totals();
    const Score score = scoring.score(totals);
    const bool enough = exhausted || totals.slices >= scoring.min_slices();
    if (enough) contest.enter(tree, totals, start);
    if (enough && score.excess == 0) least = std::min(least, score.seconds);
    const double to_beat = contest.best_seconds() * (enough && score.excess == 0 ? 1 : kTrailing);
    if (exhausted || scoring.least_seconds(totals) * kProgress >= to_beat) return least;
    exhausted = !slice_further(tree, random);
    if (!exhausted) repair();
  }
}

// One thread's part of the search.
class Searcher {
 public:
  Searcher(const Problem& problem, Contest& contest, std::uint64_t seed)
      : problem_(problem), contest_(contest), random_(seed), sweep_(problem.graph, random_) {}

  // Needs little time, and a poor order costs much, so only the user may cut it short.
  void run_first_round() {
    interrupt_ = [this] { return contest_.stopped(); };
    try_sweep(kFirstPasses);
    try_greedy(kFirstPasses);
    contest_.count_effort(kFirstPasses);
  }

  void run_rounds() {
    interrupt_ = [this] { return contest_.out_of_time(); };
    std::size_t passes = kFirstPasses;
    Seconds last_round{};
    while (!contest_.out_of_time() && !contest_.converged()) {
      if (last_round < kLongestRoundShare * contest_.budget()) passes *= 2;
      const Clock::time_point began = Clock::now();
      contest_.count_effort(passes);
      try_sweep(share_of(passes, Start::kSweep));
      try_greedy(share_of(passes, Start::kGreedy));
      reheat_finalist(passes);
      last_round = Clock::now() - began;
    }
  }

 private:
  std::size_t share_of(std::size_t passes, Start start) const {
    const auto least = least_seconds_.find(start);
    const bool trails =
        least != least_seconds_.end() && least->second > kTrailing * contest_.best_seconds();
    return trails ? passes / kTrailingDivisor : passes;
  }

  void try_sweep(std::size_t passes) {
    if (passes < kFirstPasses) return;
    const std::size_t states = std::min(kFirstBeam * passes / kFirstPasses, kWidestBeam);
    sweep_.improve(states, random_, interrupt_);
    develop(sweep_.path(), Start::kSweep, kCold, passes);
  }

  void try_greedy(std::size_t passes) {
    if (passes < kFirstPasses) return;
    develop(greedy_path(problem_.graph, random_), Start::kGreedy, kHot, passes);
  }

  void develop(const SsaPath& path, Start start, double temperature, std::size_t passes) {
    double seconds = std::numeric_limits<double>::infinity();
    if (widest_step(problem_.graph, path).width <= kHopelessWidth) {
      Tree tree(problem_.graph, problem_.scoring, path, problem_.required);
      anneal(tree, {temperature, passes, kHopelessWidth}, random_, interrupt_);
      seconds = slice_and_enter(tree, start, passes);
    }
    double& least = least_seconds_.try_emplace(start, seconds).first->second;
    least = std::min(least, seconds);
  }

  double slice_and_enter(Tree& tree, Start start, std::size_t passes) {
    const double temperature = start == Start::kSweep ? kCold : kWarm;
    return enter_slicings(tree, start, contest_, random_, [&] {
      const Cooling cooling{temperature, passes / kRepairDivisor, tree.totals().width};
      anneal(tree, cooling, random_, interrupt_);
    });
  }

  void reheat_finalist(std::size_t passes) {
    const std::vector<Candidate> finalists = contest_.finalists();
    if (finalists.empty() || interrupt_()) return;
    const Candidate& finalist = finalists[random_.below(finalists.size())];
    Tree tree(problem_.graph, problem_.scoring, finalist.path, finalist.slicing);
    const Cooling cooling{random_.between(kCold, kHot), passes, finalist.totals.width};
    anneal_with_slicing(tree, cooling, problem_.required.size(), random_, interrupt_);
    slice_and_enter(tree, finalist.start, passes);
  }

  const Problem& problem_;
  Contest& contest_;
  Random random_;
  Sweep sweep_;
  Interrupt interrupt_;
  std::map<Start, double> least_seconds_;
};

unsigned thread_count(const Problem& problem) {
  const PlanOptions& options = problem.options;
  if (!options.search_memory) return options.search_threads;
  // Half is left for the network, the graphs and the candidates.
  const Bytes each = kThreadBytesPerTensor * problem.graph.size();
  return std::min<Bytes>(options.search_threads, *options.search_memory / 2 / each);
}

}  // namespace

std::vector<Candidate> search_orders(const Problem& problem, std::stop_token stop) {
  Contest contest(problem.options, std::move(stop));
  Random seeds(problem.options.seed);
  Searcher searcher(problem, contest, seeds.bits());
  searcher.run_first_round();

  std::vector<std::future<void>> others;
  while (others.size() + 1 < thread_count(problem) && !contest.out_of_time()) {
    others.push_back(std::async(std::launch::async, [&, seed = seeds.bits()] {
      Searcher(problem, contest, seed).run_rounds();
    }));
  }
  searcher.run_rounds();
  for (std::future<void>& other : others) other.get();
  return contest.finalists();
}

std::vector<Candidate> search_slicings(const Problem& problem, const SsaPath& path,
                                       std::stop_token stop) {
  Contest contest(problem.options, std::move(stop));
  Random random(problem.options.seed);
  Tree tree(problem.graph, problem.scoring, path, problem.required);
  do {
    contest.count_effort(kFirstPasses);
    tree.reslice(problem.required);
    enter_slicings(tree, Start::kGreedy, contest, random, [&] {
      trade_slice(tree, problem.required.size(), tree.totals().width, random);
    });
  } while (!contest.out_of_time() && !contest.converged());
  return contest.finalists();
}

}  // namespace harrow::order
