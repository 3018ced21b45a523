#include "plan/layout/phase_search.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

#include "base/confinement.h"
#include "base/small_vector.h"
#include "plan/layout/block_modes.h"
#include "plan/layout/pass_estimate.h"
#include "plan/layout/tunables.h"
#include "plan/tunables.h"

namespace harrow::layout {
namespace {

using ModeList = SmallVector<Mode, 16>;

ModeList modes_of(const Blocking& blocking) {
  ModeList modes;
  for (LiveMode live : blocking) modes.push_back(live.mode);
  return modes;
}

std::span<const Mode> view(const ModeList& modes) {
  return {modes.data(), modes.size()};
}

// A way to a place: its last phase, and the way to that. Ways that lead nowhere are freed.
struct Way {
  double seconds = 0;
  Segment last;
  std::shared_ptr<const Way> before;
};

// The cheapest few that end with different block modes, the cheapest first.
using Ways = std::vector<std::shared_ptr<const Way>>;

void offer(Ways& ways, Way way, std::size_t most) {
  const auto same = std::ranges::find_if(
      ways, [&](const auto& known) { return known->last.block_modes == way.last.block_modes; });
  if (same != ways.end()) {
    if ((*same)->seconds <= way.seconds) return;
    ways.erase(same);
  }
  if (ways.size() == most) ways.pop_back();
  const auto place = std::ranges::upper_bound(ways, way.seconds, {}, &Way::seconds);
  ways.insert(place, std::make_shared<const Way>(std::move(way)));
}

// As are nearly all the stems of a program: those that make its operands.
bool is_one_small_phase(const Stem& stem, const StemEnds& ends, const Limits& limits) {
  if (stem.steps.empty() || stem.steps.size() > kMostPhaseSteps) return false;
  if ((ends.start && !ends.start->empty()) || (ends.finish && !ends.finish->empty())) return false;
  double operands = 0;
  for (const StemStep& step : stem.steps) operands += step.operand_elements();
  const double widest = std::ranges::max(sizes_along(elements_of(stem.start), stem.steps));
  return operands <= kPhaseOperandElements && widest <= std::min(limits.whole, limits.small_block);
}

class PhaseSearch {
 public:
  PhaseSearch(const Stem& stem, const StemEnds& ends, const Limits& limits, const GangRates& rates)
      : stem_(stem),
        ends_(ends),
        limits_(limits),
        rates_(rates),
        cursor_(stem),
        sizes_(sizes_along(elements_of(stem.start), stem.steps)),
        passes_(stem.steps, sizes_),
        ways_(sizes_.size()) {
    for (std::size_t i = 0; i < stem.steps.size(); ++i) {
      work_before_.push_back(work_before_.back() + sizes_[i] * elements_of(stem.steps[i].added));
    }
    offer(ways_[0], {.last = {.block_modes = ends.start.value_or(Modes())}}, 1);
  }

  std::vector<Segment> run() {
    for (place_ = 0; place_ < stem_.steps.size(); ++place_) {
      if (ways_[place_].empty()) continue;
      cursor_.advance_to(place_);
      passes_.begin_phase(place_);
      look_ahead();
      for (auto& way : std::exchange(ways_[place_], {})) {
        way_ = std::move(way);
        leave_place();
      }
    }
    return trace_back();
  }

 private:
  std::vector<Segment> trace_back() {
    using enum Limits::Valleys;
    const bool few = limits_.valleys == kFew;
    const double length = ways_.back().front()->seconds;
    const bool none = limits_.valleys == kNone || (few && length < kLeastStemForValleys.count());
    // Half, so that the marking of checkpoints finds a valley in each of its intervals.
    const double spacing =
        few ? kTimePerValley.count() : rates_.mark_interval(std::ranges::max(sizes_)) / 2;
    double later_valley = few ? length : INFINITY;
    unsigned phases = 0;  // Up to that one.
    std::vector<Segment> segments;
    // Holding one link at a time frees the chain without recursion.
    for (way_ = std::exchange(ways_.back(), {}).front(); way_->before; way_ = way_->before) {
      segments.push_back(way_->last);
      if (none || (few && ++phases < kPhasesPerValley)) continue;
      if (limits_.valleys != kAll && way_->seconds > later_valley - spacing) continue;
      if (const std::optional<std::uint32_t> valley = valley_in(*way_)) {
        segments.back().begin = *valley;
        segments.push_back({way_->last.begin, *valley, way_->last.block_modes, true});
        later_valley = way_->seconds;
        phases = 0;
      }
    }
    std::ranges::reverse(segments);
    return segments;
  }

  // A sweep that turns at the end of a row has its narrowest tensors in the middle of its phases.
  std::optional<std::uint32_t> valley_in(const Way& way) const {
    const std::uint32_t begin = way.last.begin, end = way.last.end;
    if (way.before->last.block_modes.empty()) return std::nullopt;  // They may come only later.
    const auto lowest = std::min_element(sizes_.begin() + begin, sizes_.begin() + end);
    if (*lowest > kValleyShare * std::min(sizes_[begin], sizes_[end])) return std::nullopt;
    return lowest - sizes_.begin();
  }

  void leave_place() {
    heed_confinement();
    Blocking previous;
    for (Mode mode : way_->last.block_modes) previous.push_back(cursor_.lifetime(mode));

    tried_.clear();
    try_phase({}, place_);
    if (!previous.empty()) try_phase(previous, place_);
    if (ends_.finish && !ends_.finish->empty()) try_finishing_in_place();

    const std::vector<LiveMode> spectators = find_spectators();
    const std::uint32_t farthest = farthest_end(spectators);
    for (std::uint32_t end = place_ + 1; end <= farthest; ++end) {
      // Going further than `end` would take other block modes, so each such place is an option.
      const bool turning = end == farthest || blocks_needed(end + 1) > blocks_needed(end) ||
                           std::ranges::count(previous, end, &LiveMode::until) > 0;
      if (!turning) continue;
      const BlockingGoal goal{end, blocks_needed(end)};
      try_phase(choose_blocking(previous, spectators, goal), end);
      if (rates_.gang_size() == 1) continue;
      try_phase(rank_blocking(previous, spectators, goal), end);
      if (limits_.aligned) try_renewing_at_home(previous, spectators, goal);
    }
  }

  // An exchange that stays at home may as well replace all the block modes that choose no owner, so
  // that the next one need not. Pieces multiply with the modes that change at once: 4 and then 5
  // halvings make 48 of a block, where 1 and then 8 make 258. It costs more at first, so only a
  // search that remembers several ways can use it.
  void try_renewing_at_home(const Blocking& previous, std::span<const LiveMode> spectators,
                            BlockingGoal goal) {
    Blocking owners;
    double members = 1;
    for (const LiveMode live : previous) {
      if (members >= rates_.gang_size()) {
        return try_phase(choose_blocking(owners, spectators, goal), goal.end);
      }
      if (live.until < goal.end) return;
      owners.push_back(live);
      members *= live.mode.size;
    }
  }

  // Finds how far any phase from here may go, and the widest tensor on the way to each place.
  void look_ahead() {
    const double most_operands = std::max(limits_.operand, kPhaseOperandElements);
    const std::size_t last = std::min(stem_.steps.size(), place_ + kMostPhaseSteps);
    widest_.assign(1, sizes_[place_]);
    double operands = 0;
    for (horizon_ = place_; horizon_ < last; ++horizon_) {
      operands += stem_.steps[horizon_].operand_elements();
      if (horizon_ > place_ && operands > most_operands && sizes_[horizon_] <= stem_.room) break;
      widest_.push_back(std::max(widest_.back(), sizes_[horizon_ + 1]));
    }
  }

  double widest_until(std::uint32_t end) const { return widest_[end - place_]; }

  double blocks_needed(std::uint32_t end) const {
    const double widest = widest_until(end);
    const double for_balance = std::min(limits_.blocks, widest / limits_.small_block);
    return std::max({widest / limits_.block, for_balance, widest > limits_.whole ? 2.0 : 1.0});
  }

  bool replicated() const {
    const bool blocked_start = place_ == 0 && sizes_[0] > limits_.operand;
    return way_->last.block_modes.empty() && !blocked_start;
  }

  // A replicated tensor can also be cut along the modes that its next operand brings.
  std::vector<LiveMode> find_spectators() const {
    std::vector<LiveMode> spectators = cursor_.live();
    if (place_ == 0)
      std::erase_if(spectators, [&](LiveMode live) { return contains(stem_.joined, live.mode); });
    if (replicated()) {
      for (Mode mode : stem_.steps[place_].added) spectators.push_back(cursor_.lifetime(mode));
      std::ranges::stable_sort(spectators, std::greater(), &LiveMode::until);
    }
    return spectators;
  }

  // One step is always possible, with whatever spectators it has.
  std::uint32_t farthest_end(std::span<const LiveMode> spectators) const {
    double blocks = 1;
    auto next = spectators.begin();
    for (std::uint32_t end = horizon_; end > place_ + 1; --end) {
      for (; next != spectators.end() && next->until >= end; ++next) blocks *= next->mode.size;
      if (blocks >= blocks_needed(end)) return end;
    }
    return place_ + 1;
  }

  // `at_least` is a place that the phase may reach even if its blocks are too large.
  void try_phase(const Blocking& blocking, std::uint32_t at_least) {
    const ModeList modes = modes_of(blocking);
    const double blocks = count_pieces(view(modes), {});
    std::uint32_t last = horizon_;
    for (LiveMode live : blocking) last = std::min(last, live.until);
    const double room = blocking.empty() ? limits_.whole : blocks * limits_.block;
    while (last > at_least && widest_until(last) > room) --last;
    if (last == place_ || std::ranges::count(tried_, modes) > 0) return;
    tried_.push_back(modes);

    const double entry =
        way_->seconds + moving_seconds(way_->last.block_modes, view(modes), sizes_[place_]);
    // Stopping early is of use only where the tensor is narrower than at every later place,
    // or where the next step would need another pass.
    double narrowest = INFINITY, least_moved = INFINITY;
    for (std::uint32_t end = last; end > place_; --end) {
      const double moved = passes_.moved_within(end);
      if (sizes_[end] >= narrowest && moved >= least_moved) continue;
      narrowest = sizes_[end];
      least_moved = moved;
      double seconds = entry + running_seconds(end, blocks, moved);
      if (end == stem_.steps.size() && ends_.finish) {
        seconds += moving_seconds(view(modes), *ends_.finish, sizes_[end]);
      }
      arrive(end, view(modes), seconds);
    }
  }

  // The rest of the stem in one phase with the block modes that its user wants, which saves the
  // last exchange. A replicated tensor need not have them yet: each block then repeats the steps
  // that come before them, which is cheap where small factors make a large product.
  void try_finishing_in_place() {
    if (horizon_ < stem_.steps.size()) return;
    const Modes& finish = *ends_.finish;
    Modes absent = finish;
    for (const LiveMode& live : cursor_.live()) std::erase(absent, live.mode);
    if (!absent.empty() && !replicated()) return;

    const double blocks = elements_of(finish);
    const auto block_at = [&](std::size_t place) {
      return sizes_[place] * elements_of(absent) / blocks;
    };
    const double first = block_at(place_);
    double widest = first, work = 0;
    for (std::size_t i = place_; i < horizon_; ++i) {
      work += block_at(i) * elements_of(without(stem_.steps[i].added, finish));
      absent = without(absent, stem_.steps[i].added);
      widest = std::max(widest, block_at(i + 1));
    }
    const double last = block_at(horizon_);
    // Summing copies of a multiply's result may widen a block, or it would cost an exchange more.
    const bool sums_copies = stem_.steps[place_].operand == kNoNode;
    const double copies = sums_copies ? elements_of(stem_.steps[place_].summed) : 1;
    if (widest > std::max(limits_.block, last) * copies) return;

    const double per_block = rates_.arithmetic(work) + rates_.memory(first + last) +
                             rates_.run_overhead(horizon_ - place_);
    const double seconds = way_->seconds +
                           moving_seconds(way_->last.block_modes, finish, sizes_[place_]) +
                           kOperationTime.count() + rates_.turns(blocks) * per_block;
    arrive(horizon_, finish, seconds);
  }

  // Offers `end` a way that takes `seconds` in all, and whose last phase starts at this place.
  void arrive(std::uint32_t end, std::span<const Mode> block_modes, double seconds) {
    if (sizes_[end] > stem_.room) seconds += kPassesForOverflow * rates_.memory(sizes_[end]);
    Ways& known = ways_[end];
    if (known.size() < limits_.ways || seconds < known.back()->seconds) {
      Segment phase{place_, end, Modes(block_modes.begin(), block_modes.end())};
      offer(known, {seconds, std::move(phase), way_}, limits_.ways);
    }
  }

  double moving_seconds(std::span<const Mode> from, std::span<const Mode> to,
                        double elements) const {
    const double seconds = rates_.exchange(from, to, elements);
    const double blocks = count_pieces(from, {});
    if (count_pieces(from, to) <= most_pieces(blocks, count_pieces(to, {}), limits_)) {
      return seconds;
    }
    return seconds + rates_.turns(blocks) * rates_.memory(2 * elements / blocks);  // For a hop.
  }

  double running_seconds(std::uint32_t end, double blocks, double moved_within) const {
    const double whole = rates_.arithmetic(work_before_[end] - work_before_[place_]) +
                         rates_.memory(sizes_[place_] + moved_within + sizes_[end]);
    const double turns = blocks > 1 ? rates_.turns(blocks) : rates_.replicated_turns();
    return kOperationTime.count() + turns * (whole / blocks + rates_.run_overhead(end - place_));
  }

  const Stem& stem_;
  const StemEnds& ends_;
  const Limits& limits_;
  const GangRates& rates_;
  StemCursor cursor_;
  std::vector<double> sizes_;
  PassEstimate passes_;
  std::vector<double> work_before_{0};
  std::vector<Ways> ways_;  // By place, for those ahead.

  // Of the place being left.
  std::uint32_t place_ = 0;
  std::shared_ptr<const Way> way_;
  std::uint32_t horizon_ = 0;
  std::vector<double> widest_;
  std::vector<ModeList> tried_;
};

}  // namespace

std::vector<Segment> find_phases(const Stem& stem, const StemEnds& ends, const Limits& limits,
                                 const GangRates& rates) {
  if (is_one_small_phase(stem, ends, limits)) {
    return {{.end = static_cast<std::uint32_t>(stem.steps.size())}};
  }
  return PhaseSearch(stem, ends, limits, rates).run();
}

}  // namespace harrow::layout
