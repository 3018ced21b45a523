#include "plan/sectors/phases.h"

#include <bit>

#include "base/hang_detection/tick.h"
#include "plan/sectors/tunables.h"
#include "tensor/sectors/slices.h"
#include "tensor/sectors/trellis.h"
#include "tensor/simd/simd.h"

namespace harrow::sectors {
namespace {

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
    add_phase({}, std::max<std::size_t>(uncut().end, stem_.may_end[0] ? 1 : 2));
    pass_through_pin();
    while (next_ < passes_.size()) {
      hang_detection::tick();
      const Choice choice = choose();
      add_phase(choice.cut, choice.end);
      pass_through_pin();
    }
    if (!cut_.legs.empty()) add_phase({}, next_);
    end_phase({});
    if (largest_block_ > kMostBlockElements) return std::nullopt;
    return std::move(phases_);
  }

 private:
  // Phases with no steps cannot reorder the legs, so the last pass does.
  void pass_through_pin() {
    const std::optional<Pin>& pin = passes_[next_ - 1].pin;
    if (!pin) return;
    const std::size_t last = phases_.size() - 1;
    if (cut_ != pin->written_in) move_to(pin->written_in);
    move_to(pin->read_in);
    legs_ = pin->legs;
    phases_[last].is_pinned = true;
    phases_[last].phase.shape.passes.back().order = indices_of(legs_);
    for (PlannedPhase& moving : std::span(phases_).subspan(last + 1))
      moving.phase.shape.input.legs = legs_;
  }

  void move_to(const Cut& cut) {
    if (cut != cut_ && without(cut.legs, cut_.legs) != cut.legs) {
      Cut hop{.parts = std::max(cut_.parts, cut.parts)};
      for_each_cut(without(without(by_lifetime(), cut_.legs), cut.legs),
                   [&](const SectorLegs& legs) { hop.legs = legs; });
      add_phase(hop.legs.empty() ? Cut{} : hop, next_);
    }
    add_phase(cut, next_);
  }

  // Legs that are cut now cannot be cut otherwise by the same exchange. If they would make by far
  // the best cut, a phase with no steps comes between.
  Choice choose() {
    if (Choice whole = uncut(); whole.end > next_) return whole;
    if (Choice same = staying(); same.end > next_) return same;
    Choice direct = best_cut(without(by_lifetime(), cut_.legs));
    Choice free = best_cut(by_lifetime());
    if (free.end == 0) return {.end = next_ + 1};
    const double elements = passes_[next_ - 1].elements * padding(cut_);
    free.seconds +=
        exchange_seconds(cut_.parts, free.cut.parts, elements) +
        rates_.arithmetic(kCostOfPassRow * rows(elements)) * rates_.turns(cut_.parts) / cut_.parts;
    if (direct.waste() <= free.waste()) return direct;
    Cut hop{.parts = std::max(cut_.parts, free.cut.parts)};
    for_each_cut(without(without(by_lifetime(), cut_.legs), free.cut.legs),
                 [&](const SectorLegs& legs) { hop.legs = legs; });
    free.seconds *= padding(cut_, hop) / padding(cut_);
    if (direct.end > 0 && (hop.legs.empty() || direct.waste() <= free.waste())) return direct;
    if (hop.legs.empty()) hop = {};
    add_phase(hop, next_);
    return free;
  }

  Choice uncut() const {
    std::size_t end = next_;
    for (const std::size_t last = last_end(); end < last && blocks_for(peak_of(end)) == 1;) ++end;
    return {.end = end};
  }

  // The last phase may have ended only for the size of its tables. The next needs no exchange then.
  Choice staying() const {
    std::size_t last = last_end(), end = next_;
    for (const SectorLeg leg : cut_.legs) last = std::min<std::size_t>(last, next_pass(leg));
    while (end < last && blocks_for(peak_of(end)) <= cut_.parts) ++end;
    return {cut_, end};
  }

  // The longest-lived first.
  SectorLegs by_lifetime() const {
    std::multimap<std::uint32_t, SectorLeg> by_pass;
    for (const SectorLeg leg : legs_) by_pass.emplace(next_pass(leg), leg);
    SectorLegs legs;
    for (const auto& [pass, leg] : by_pass) legs.insert(legs.begin(), leg);
    return legs;
  }

  // Visits the first few of the candidates, and then ever more. Half of all legs are left for the
  // next cut, unless the blocks then get too few states.
  void for_each_cut(const SectorLegs& candidates, auto visit) const {
    const double most =
        std::min(std::max(kCutStates, kCutStatesPerBlock * blocking_.blocks),
                 std::max(std::sqrt(states_of(legs_)), kLeastCutStatesPerBlock * blocking_.blocks));
    SectorLegs legs;
    for (bool visited = false; const SectorLeg leg : candidates) {
      legs.push_back(leg);
      if (visited && states_of(legs) > most) return;
      if (!is_own_image(charges_, legs)) continue;
      visit(legs);
      visited = true;
    }
  }

  // A leg beyond the spared ones would end the phase within their light cone. The next cut could
  // not have them again, so the rest of that cone would take several exchanges.
  Choice best_cut(const SectorLegs& candidates) const {
    Choice best;
    const std::size_t last = last_end(), spared = passes_[next_].spared_legs;
    for_each_cut(candidates, [&](const SectorLegs& legs) {
      if (best.end > 0 && spared > 0 && legs.size() > spared) return;
      weigh(legs, std::min<std::size_t>(last, next_pass(legs.back())), best);
    });
    return best;
  }

  // A phase that ends before the tensor has grown needs fewer blocks.
  void weigh(const SectorLegs& legs, std::size_t last, Choice& best) const {
    const auto most_blocks = std::bit_floor(static_cast<std::uint32_t>(states_of(legs)));
    const double kept = kept_share(charges_);
    double peak = 0, work = 0;
    for (std::size_t end = next_ + 1; end <= last; ++end) {
      peak = std::max(peak, peak_of(end - 1));
      work += rates_.arithmetic(passes_[end - 1].work);
      const Cut cut = {legs, std::min(blocks_for(peak), most_blocks)};
      if (end < last && (peak_of(end) <= peak || blocks_for(peak_of(end)) <= cut.parts)) continue;
      const double padded = padding({cut}), turns = rates_.turns(cut.parts) / cut.parts;
      const double seconds =
          (padded * work + 2 * rates_.arithmetic(cost_of_slabs(cut, cut))) * turns +
          exchange_seconds(cut.parts, cut.parts,
                           padded * padded / kept * passes_[end - 1].elements);
      // One phase with large blocks sets the workspace, and so the memory, of the whole job.
      const double excess =
          std::max(1.0, padded / kept * peak / cut.parts * blocking_.blocks / widest_);
      const Choice choice{cut, end, seconds * excess, work};
      if (choice.waste() < best.waste()) best = choice;
    }
  }

  double exchange_seconds(std::uint32_t from, std::uint32_t to, double elements) const {
    const Mode leaving{0, from}, arriving{1, to};
    return rates_.exchange({&leaving, 1}, {&arriving, 1}, elements);
  }

  // The latest end that the memory for a phase's tables and operands allows.
  std::size_t last_end() const {
    double states = 0, operands = 0, tape = 0;
    for (std::size_t end = next_; end < passes_.size(); ++end) {
      if (end > next_ && passes_[end - 1].pin) return end;
      states += passes_[end].states + kTileStates;
      operands += passes_[end].operand_elements;
      if (blocking_.keeps_tapes) {
        tape += passes_[end].tape_rows;
        states += kTablesOfGradient * passes_[end].states;
      }
      if (end > next_ && (states > 2 * kPhaseStates || operands > kPhaseOperandElements ||
                          tape > kTapeTensors * rows(widest_)))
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

  double states_of(const SectorLegs& legs) const { return dense_volume(charges_, legs); }
  std::uint32_t next_pass(SectorLeg leg) const { return next_passes_.at(leg.index); }

  std::uint64_t stored(const Cut& blocks, const std::optional<Cut>& pieces = {}) const {
    return most_stored(charges_, {legs_, passes_[next_ - 1].total}, sliced_, blocks, pieces);
  }

  // Under 1 if images are left out.
  double padding(const Cut& blocks, const std::optional<Cut>& pieces = {}) const {
    return 1.0 * stored(blocks, pieces) * blocks.parts * (pieces ? pieces->parts : 1) /
           passes_[next_ - 1].elements;
  }

  // Past the next pass. Its legs go after the last one that is needed no later.
  void advance() {
    std::erase_if(legs_, [&](SectorLeg leg) { return next_pass(leg) == next_; });
    std::erase_if(next_passes_, [&](const auto& entry) { return entry.second == next_; });
    for (const std::uint32_t step : passes_[next_].steps)
      std::ranges::copy(stem_.steps[step].sliced, std::back_inserter(sliced_));
    for (const LiveLeg& made : passes_[next_++].made) {
      const auto before = std::find_if(legs_.rbegin(), legs_.rend(), [&](SectorLeg leg) {
        return next_pass(leg) <= made.next_pass;
      });
      legs_.insert(before.base(), made.leg);
      next_passes_[made.leg.index] = made.next_pass;
    }
  }

  void add_phase(const Cut& cut, std::size_t end) {
    const double input =
        phases_.empty() ? stored({}) : 1.0 * end_phase(cut) * (cut == cut_ ? 1 : cut_.parts);
    PlannedPhase& planned = phases_.emplace_back();
    SectorRunShape& shape = planned.phase.shape;
    shape = {.input = {legs_, passes_[next_ - 1].total},
             .input_cut = std::exchange(cut_, cut),
             .block_cut = cut,
             .sliced = sliced_};
    count_pieces(input, shape.input_cut);
    const double share = padding(cut) / cut.parts;
    double dealt_states = 0;
    for (const Sector& sector : dealt_sectors(charges_, cut)) dealt_states += sector.states;
    RunCost& cost = planned.phase.cost;
    if (next_ == end) {
      cost.weighted_multiply_adds += kCostOfPassRow * rows(input);
      count_trip(input);
    }
    while (next_ < end) {
      const PlannedPass& pass = passes_[next_];
      cost.multiply_adds += dealt_states / states_of(cut.legs) * pass.multiply_adds / cut.parts;
      cost.weighted_multiply_adds += share * pass.work + kCostOfState * pass.states;
      planned.phase.table_bytes += 2 * pass.states;
      count_trip(share * peak_of(next_));
      advance();
      SectorPassShape& own = shape.passes.emplace_back();
      own.steps.reserve(pass.steps.size());
      for (const std::uint32_t step : pass.steps) own.steps.push_back(stem_.steps[step]);
      own.order = indices_of(legs_);
      planned.steps.insert(planned.steps.end(), pass.steps.begin(), pass.steps.end());
    }
    if (blocking_.keeps_tapes) planned.phase.tape = tape_of(shape);
  }

  std::vector<std::uint64_t> tape_of(const SectorRunShape& shape) const {
    SectorTensor tensor = shape.input;
    SectorLegs sliced = shape.sliced;
    std::vector tape{most_stored(charges_, tensor, sliced, cut_)};
    for (const SectorPassShape& pass : shape.passes) {
      for (const SectorStep& step : pass.steps) {
        tensor = after_step(charges_.group, std::move(tensor), step);
        std::ranges::copy(step.sliced, std::back_inserter(sliced));
        tape.push_back(most_stored(charges_, tensor, sliced, cut_));
      }
    }
    return tape;
  }

  // Returns the elements of a piece.
  std::uint64_t end_phase(const Cut& next) {
    PlannedPhase& planned = phases_.back();
    planned.phase.shape.output_cut = next;
    // The next cut's legs go to the front as soon as they are made, and so are not among the lanes.
    const auto is_cut = [&](IndexId index) {
      return has_index(next.legs, index) || has_index(cut_.legs, index);
    };
    for (SectorPassShape& pass : planned.phase.shape.passes) put_first(pass.order, is_cut);
    if (!planned.steps.empty()) put_first(legs_, [&](SectorLeg leg) { return is_cut(leg.index); });
    // Pieces that lay a power of two apart would all compete for the same places in the cache.
    planned.piece_elements =
        round_up(next == cut_ ? stored(cut_) : stored(cut_, next), kGrainElements) | kGrainElements;
    count_pieces(1.0 * planned.piece_elements * (next == cut_ ? 1 : next.parts), next);
    return planned.piece_elements;
  }

  // Of finding all those of the whole tensor, in one of the two phases.
  double cost_of_slabs(const Cut& one, const Cut& other) const {
    return kCostOfSlab * states_of(one.legs) * states_of(other.legs);
  }

  // Those of a block, of so many elements in all.
  void count_pieces(double elements, const Cut& pieces) {
    if (pieces != cut_)
      phases_.back().phase.cost.weighted_multiply_adds += cost_of_slabs(cut_, pieces) / cut_.parts;
    count_room(elements);
  }

  void count_trip(double elements) {
    if (elements * size_of(element_) > kCachedBytes)
      phases_.back().phase.cost.elements_moved += elements;
    count_room(elements);
  }

  void count_room(double elements) {
    RunCost& cost = phases_.back().phase.cost;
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
  SectorLegs legs_;       // Before it, and by their indices:
  std::map<IndexId, std::uint32_t> next_passes_;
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
