#include "plan/sectors/phases.h"

#include <bit>

#include "base/hang_detection/tick.h"
#include "plan/sectors/tunables.h"
#include "tensor/sectors/slices.h"
#include "tensor/simd/simd.h"

namespace harrow::sectors {
namespace {

// Of neighbouring legs.
struct Range {
  std::size_t begin = 0, end = 0;
};

struct Choice {
  Cut cut;
  std::size_t end = 0;  // Of the phase's passes.
  double seconds = INFINITY;
  double work = 1;  // The seconds that its passes would take with no waste.

  double waste() const { return seconds / work; }
};

class Cutter {
 public:
  Cutter(const Stem& stem, std::span<const PlannedPass> passes, Blocking blocking,
         ElementType element, const GangRates& rates)
      : stem_(stem),
        charges_(stem.charges),
        passes_(passes),
        blocking_(blocking),
        element_(element),
        rates_(rates),
        widest_(std::ranges::max_element(passes, {}, &PlannedPass::elements)->elements) {
    advance();
  }

  std::optional<std::vector<PlannedPhase>> run() {
    add_phase({}, uncut().end);
    while (next_ < passes_.size()) {
      hang_detection::tick();
      const Choice choice = choose();
      add_phase(choice.cut, choice.end);
    }
    if (cut_.legs > 0) add_phase({}, next_);
    end_phase({});
    if (largest_block_ > kMostBlockElements) return std::nullopt;
    return std::move(phases_);
  }

 private:
  // Legs that are cut now cannot be cut otherwise by the same exchange. If they would make by far
  // the best cut, a phase with no steps comes between.
  Choice choose() {
    if (const Choice whole = uncut(); whole.end > next_) return whole;
    const Choice direct = best_cut(outside({cut_}));
    Choice free = best_cut(outside({}));
    if (free.end == 0) return {.end = next_ + 1};
    free.seconds += exchange_seconds(cut_.parts, free.cut.parts, passes_[next_ - 1].elements);
    if (direct.waste() <= free.waste()) return direct;
    const Range between =
        std::ranges::max(outside({cut_, free.cut}), {}, [&](Range one) { return states_of(one); });
    const Cut hop = cut_of(shortened(between), std::max(cut_.parts, free.cut.parts));
    free.seconds *= padding({cut_, hop});
    if (direct.end > 0 && (hop.legs == 0 || direct.waste() <= free.waste())) return direct;
    add_phase(hop, next_);
    return free;
  }

  Choice uncut() const {
    std::size_t end = next_;
    for (const std::size_t last = last_end(); end < last && blocks_for(peak_of(end)) == 1;) ++end;
    return {.end = end};
  }

  // Each range grows from its longest-lived leg, towards the neighbour that lives longer.
  Choice best_cut(const std::vector<Range>& within) const {
    Choice best;
    // Half of the legs are left for the next cut, unless the blocks then get too few states.
    const double most =
        std::min(most_cut_states(),
                 std::max(std::sqrt(states_of({0, legs_.size()})), 4.0 * blocking_.blocks));
    for (const Range all : within) {
      if (all.begin == all.end) continue;
      std::size_t seed = all.begin;
      for (std::size_t i = all.begin; i < all.end; ++i) {
        if (next_passes_[i] >= next_passes_[seed]) seed = i;
      }
      std::size_t end = last_end();
      for (Range range{seed, seed + 1};;) {
        end = std::min<std::size_t>({end, next_passes_[range.begin], next_passes_[range.end - 1]});
        if (end == next_) break;
        weigh(range, end, best);
        const std::uint32_t before = range.begin > all.begin ? next_passes_[range.begin - 1] : 0;
        const std::uint32_t after = range.end < all.end ? next_passes_[range.end] : 0;
        if (std::max(before, after) == 0) break;
        before > after ? --range.begin : ++range.end;
        if (states_of(range) > most) break;
      }
    }
    return best;
  }

  // A phase that ends before the tensor has grown needs fewer blocks.
  void weigh(Range range, std::size_t last, Choice& best) const {
    const auto most_blocks = std::bit_floor(static_cast<std::uint32_t>(states_of(range)));
    double peak = 0, work = 0;
    for (std::size_t end = next_ + 1; end <= last; ++end) {
      peak = std::max(peak, peak_of(end - 1));
      work += rates_.arithmetic(passes_[end - 1].work);
      const Cut cut = cut_of(range, std::min(blocks_for(peak), most_blocks));
      if (end < last && (peak_of(end) <= peak || blocks_for(peak_of(end)) <= cut.parts)) continue;
      const double padded = padding({cut}), turns = rates_.turns(cut.parts) / cut.parts;
      const double seconds =
          (padded * work + 2 * rates_.arithmetic(cost_of_dealing(cut))) * turns +
          exchange_seconds(cut.parts, cut.parts, padded * padded * passes_[end - 1].elements);
      // One phase with large blocks sets the workspace, and so the memory, of the whole job.
      const double excess = std::max(1.0, padded * peak / cut.parts * blocking_.blocks / widest_);
      const Choice choice{cut, end, seconds * excess, work};
      if (choice.waste() < best.waste()) best = choice;
    }
  }

  double exchange_seconds(std::uint32_t from, std::uint32_t to, double elements) const {
    const Mode leaving{0, from}, arriving{1, to};
    const double copying =
        rates_.arithmetic(2 * kCostOfCopiedRow * rows(elements)) + rates_.memory(2 * elements);
    return rates_.exchange({&leaving, 1}, {&arriving, 1}, elements) +
           copying * rates_.turns(from) / from;
  }

  // The latest end that the memory for a phase's tables and operands allows.
  std::size_t last_end() const {
    double states = 0, operands = 0, tape = 0;
    for (std::size_t end = next_; end < passes_.size(); ++end) {
      states += passes_[end].states + kTileStates;
      operands += passes_[end].operand_elements;
      if (blocking_.keeps_tapes) {
        tape += passes_[end].tape_elements;
        states += kTablesOfGradient * passes_[end].states;
      }
      if (end > next_ && (states > 2 * kPhaseStates || operands > kPhaseOperandElements ||
                          tape > kTapeTensors * widest_))
        return end;
    }
    return passes_.size();
  }

  double peak_of(std::size_t pass) const {
    return std::max(passes_[pass - 1].elements, passes_[pass].elements);
  }
  double rows(double elements) const { return elements / lanes_of(element_); }

  std::uint32_t blocks_for(double elements) const {
    const auto to_fit =
        static_cast<std::uint64_t>(std::ceil(elements / widest_ * blocking_.blocks));
    const auto to_share = static_cast<std::uint64_t>(elements / blocking_.small_block);
    return std::min<std::uint64_t>(blocking_.blocks,
                                   std::max(std::bit_ceil(to_fit), std::bit_floor(to_share)));
  }

  double states_of(Range range) const {
    double states = 1;
    for (std::size_t i = range.begin; i < range.end; ++i)
      states *= charges_.bases[legs_[i].basis].size();
    return states;
  }

  double most_cut_states() const {
    return std::max(kCutStates, kCutStatesPerBlock * blocking_.blocks);
  }

  Range shortened(Range range) const {
    while (states_of(range) > most_cut_states()) ++range.begin;
    return range;
  }

  Cut cut_of(Range range, std::uint32_t parts) const {
    if (range.begin == range.end) return {};
    return {legs_[range.begin].index, static_cast<std::uint32_t>(range.end - range.begin), parts};
  }

  Range range_of(const Cut& cut) const {
    if (cut.legs == 0) return {};
    const std::size_t first =
        std::ranges::find(legs_, cut.first_index, &SectorLeg::index) - legs_.begin();
    return {first, first + cut.legs};
  }

  std::vector<Range> outside(std::initializer_list<Cut> cuts) const {
    std::vector<Range> taken, ranges;
    for (const Cut& cut : cuts) taken.push_back(range_of(cut));
    std::ranges::sort(taken, {}, &Range::begin);
    std::size_t begin = 0;
    for (const Range range : taken) {
      if (range.begin > begin) ranges.push_back({begin, range.begin});
      begin = std::max(begin, range.end);
    }
    ranges.push_back({begin, legs_.size()});
    return ranges;
  }

  std::uint64_t stored(std::initializer_list<Cut> cuts) const {
    return most_stored(charges_, {legs_, passes_[next_ - 1].total}, sliced_, cuts);
  }

  double padding(std::initializer_list<Cut> cuts) const {
    double elements = stored(cuts);
    for (const Cut& cut : cuts) elements *= cut.parts;
    return elements / passes_[next_ - 1].elements;
  }

  // Past the next pass. Its legs go before the first that is needed later, but not into the cut.
  void advance() {
    for (std::ptrdiff_t i = std::ssize(legs_); i-- > 0;) {
      if (next_passes_[i] != next_) continue;
      legs_.erase(legs_.begin() + i);
      next_passes_.erase(next_passes_.begin() + i);
    }
    for (const std::uint32_t step : passes_[next_].steps)
      std::ranges::copy(stem_.steps[step].sliced, std::back_inserter(sliced_));
    for (const auto& [leg, next_pass] : passes_[next_++].made) {
      std::size_t place = 0;
      while (place < legs_.size() && next_passes_[place] <= next_pass) ++place;
      if (const Range cut = range_of(cut_); place < cut.end) place = std::min(place, cut.begin);
      legs_.insert(legs_.begin() + static_cast<std::ptrdiff_t>(place), leg);
      next_passes_.insert(next_passes_.begin() + static_cast<std::ptrdiff_t>(place), next_pass);
    }
  }

  void add_phase(const Cut& cut, std::size_t end) {
    const double input = phases_.empty() ? stored({}) : 1.0 * end_phase(cut) * cut_.parts;
    PlannedPhase& planned = phases_.emplace_back();
    SectorRunShape& shape = planned.phase.shape;
    shape = {.input = {legs_, passes_[next_ - 1].total},
             .input_cut = std::exchange(cut_, cut),
             .block_cut = cut,
             .sliced = sliced_};
    count_copy(input, shape.input_cut);
    const double share = padding({cut}) / cut.parts;
    RunCost& cost = planned.phase.cost;
    while (next_ < end) {
      const PlannedPass& pass = passes_[next_];
      cost.multiply_adds += pass.multiply_adds / cut.parts;
      cost.weighted_multiply_adds += share * pass.work + kCostOfState * pass.states;
      planned.phase.table_bytes += 2 * pass.states;
      count_memory(share * peak_of(next_));
      advance();
      SectorPassShape& own = shape.passes.emplace_back();
      own.steps.reserve(pass.steps.size());
      own.order.reserve(legs_.size());
      for (const std::uint32_t step : pass.steps) own.steps.push_back(stem_.steps[step]);
      for (const SectorLeg leg : legs_) own.order.push_back(leg.index);
      planned.steps.insert(planned.steps.end(), pass.steps.begin(), pass.steps.end());
    }
    if (blocking_.keeps_tapes) planned.phase.tape = tape_of(shape);
  }

  std::vector<std::uint64_t> tape_of(const SectorRunShape& shape) const {
    SectorTensor tensor = shape.input;
    SectorLegs sliced = shape.sliced;
    std::vector tape{most_stored(charges_, tensor, sliced, {cut_})};
    for (const SectorPassShape& pass : shape.passes) {
      for (const SectorStep& step : pass.steps) {
        tensor = after_step(charges_.group, std::move(tensor), step);
        std::ranges::copy(step.sliced, std::back_inserter(sliced));
        tape.push_back(most_stored(charges_, tensor, sliced, {cut_}));
      }
    }
    return tape;
  }

  // Returns the elements of a piece.
  std::uint64_t end_phase(const Cut& next) {
    PlannedPhase& planned = phases_.back();
    planned.phase.shape.output_cut = next;
    // Pieces that lay a power of two apart would all compete for the same places in the cache.
    planned.piece_elements = round_up(stored({cut_, next}), kGrainElements) | kGrainElements;
    count_copy(1.0 * planned.piece_elements * next.parts, next);
    return planned.piece_elements;
  }

  // Of the whole tensor's pieces, beyond a plain copy.
  double cost_of_dealing(const Cut& cut) const {
    const Range range = range_of(cut);
    const double elements = passes_[next_ - 1].elements;
    if (range.end < legs_.size())
      return kCostOfCopiedStretch * std::min(elements, states_of({0, range.end}));
    return kCostOfCopiedStretch * std::min(elements, states_of({0, range.begin}) * (cut.parts + 2));
  }

  // Between a block of so many elements and its pieces.
  void count_copy(double elements, const Cut& pieces) {
    phases_.back().phase.cost.weighted_multiply_adds +=
        kCostOfCopiedRow * rows(elements) + cost_of_dealing(pieces) / cut_.parts;
    count_memory(elements);
  }

  void count_memory(double elements) {
    RunCost& cost = phases_.back().phase.cost;
    if (elements * size_of(element_) > kCachedBytes) cost.elements_moved += elements;
    cost.workspace_elements = std::max<std::uint64_t>(
        cost.workspace_elements, 2 * elements + kTileRows * lanes_of(element_));
    largest_block_ = std::max(largest_block_, elements);
  }

  const Stem& stem_;
  const ChargeTable& charges_;
  std::span<const PlannedPass> passes_;
  Blocking blocking_;
  ElementType element_;
  const GangRates& rates_;
  double widest_;

  std::size_t next_ = 0;  // Pass.
  SectorLegs legs_;       // Before it, and for each:
  std::vector<std::uint32_t> next_passes_;
  SectorLegs sliced_;  // Of the passes before it.
  Cut cut_;
  std::vector<PlannedPhase> phases_;
  double largest_block_ = 0;
};

}  // namespace

std::optional<std::vector<PlannedPhase>> plan_phases(const Stem& stem,
                                                     std::span<const PlannedPass> passes,
                                                     Blocking blocking, ElementType element,
                                                     const GangRates& rates) {
  return Cutter(stem, passes, blocking, element, rates).run();
}

}  // namespace harrow::sectors
