#include "plan/sectors/leg_order.h"

#include "base/hang_detection/tick.h"
#include "plan/sectors/tunables.h"
#include "tensor/sectors/trellis.h"

namespace harrow::sectors {
namespace {

// A pass, as the tensor on one of its sides sees it.
struct Side {
  bool is_active(SectorLeg leg) const {
    return std::ranges::any_of(pass->steps, [&](const SectorStep& step) {
      return std::ranges::count(step.operand, leg.index, &OperandLeg::index) > 0;
    });
  }

  const SectorPassShape* pass = nullptr;
  SectorLegs cut;  // These legs are stored outermost, wherever the order has them.
  // Lanes follow the input's order of the spectators, if it has runs.
  SectorLegs lane_order;
};

// The size of the sector that an average entry is in.
double mean_length(const ChargeTable& charges, std::span<const SectorLeg> legs) {
  double states = 0, squares = 0;
  for (const Sector& sector : sectors_of(charges, legs)) {
    states += sector.states;
    squares += 1.0 * sector.states * sector.states;
  }
  return squares / states;
}

// The stretches or runs for each entry.
double pieces_per_entry(const ChargeTable& charges, const SectorLegs& order, const Side& side) {
  const SectorLegs legs = without(order, side.cut);
  if (legs.empty()) return 1;
  const bool in_rows = side.is_active(legs.back());
  auto first = legs.rbegin();
  for (auto lane = side.lane_order.rbegin(); first != legs.rend(); ++first) {
    if (side.is_active(*first) != in_rows) break;
    if (!in_rows && lane != side.lane_order.rend() && *lane++ != *first) break;
  }
  return 1 / mean_length(charges, {first.base(), legs.end()});
}

// There are four kinds of legs: active or not, in each of the two passes. Within a kind they stay
// in the order in which they will be needed, which also keeps a ket's leg beside its bra's.
SectorLegs best_order(const ChargeTable& charges, const SectorLegs& given, const Side& writer,
                      const Side& reader) {
  constexpr int kKinds = 4;
  const auto cost = [&](const SectorLegs& order) {
    return pieces_per_entry(charges, order, writer) + pieces_per_entry(charges, order, reader);
  };
  SectorLegs best = given;
  double least = cost(given) / kClearlyBetterOrder;
  if (least < kFewPiecesPerEntry) return best;
  std::array<SectorLegs, kKinds> kinds;
  for (const SectorLeg leg : without(without(given, writer.cut), reader.cut))
    kinds[2 * writer.is_active(leg) + reader.is_active(leg)].push_back(leg);
  for (const SectorLegs& last : kinds) {
    for (const SectorLegs& before : kinds) {
      if (last.empty() || (&before != &last && before.empty())) continue;
      SectorLegs order = without(without(given, before), last);
      if (&before != &last) order.insert(order.end(), before.begin(), before.end());
      order.insert(order.end(), last.begin(), last.end());
      if (const double own = cost(order); own < least) {
        least = own;
        best = std::move(order);
      }
    }
  }
  return best;
}

SectorLegs legs_of(const Cut& one, const Cut& other) {
  SectorLegs legs = one.legs;
  legs.insert(legs.end(), other.legs.begin(), other.legs.end());
  return legs;
}

std::vector<std::uint32_t> idle_legs(const ChargeTable& charges, SectorTensor tensor,
                                     const Cut& blocks, const SectorPassShape& pass) {
  SectorLegs spectators = tensor.legs;
  std::erase_if(spectators, [&](SectorLeg leg) { return Side{&pass}.is_active(leg); });
  SectorLegs widest = tensor.legs = without(tensor.legs, spectators);
  for (const SectorStep& step : pass.steps) {
    tensor = after_step(charges.group, std::move(tensor), step);
    if (dense_volume(charges, tensor.legs) > dense_volume(charges, widest)) widest = tensor.legs;
  }
  std::vector<std::uint32_t> idle;
  double lanes = 1.0 * dense_volume(charges, spectators) / blocks.parts;
  for (const SectorLeg leg : without(spectators, blocks.legs)) {
    widest.push_back(leg);
    lanes /= charges.bases[leg.basis].size();
    if (lanes < kSpectatorStates || dense_volume(charges, widest) > kSmallTileStates ||
        mean_length(charges, widest) > kFilledRows) {
      break;
    }
    idle.push_back(leg.index);
  }
  return idle;
}

}  // namespace

void order_legs(const ChargeTable& charges, std::span<PlannedPhase> phases) {
  SectorTensor tensor = phases.front().phase.shape.input;
  for (auto own = phases.begin(); own != phases.end(); ++own) {
    SectorRunShape& shape = own->phase.shape;
    shape.input = tensor;
    const auto next = std::find_if(own + 1, phases.end(), [](const PlannedPhase& one) {
      return !one.phase.shape.passes.empty();
    });
    SectorLegs input_cut = legs_of(shape.input_cut, shape.block_cut);
    for (SectorPassShape& pass : shape.passes) {
      hang_detection::tick();
      Side writer{&pass, shape.block_cut.legs}, reader{&pass + 1, shape.block_cut.legs};
      const SectorLegs read = without(tensor.legs, std::exchange(input_cut, writer.cut));
      if (!read.empty() && !writer.is_active(read.back())) writer.lane_order = read;
      std::erase_if(writer.lane_order, [&](SectorLeg leg) { return writer.is_active(leg); });
      tensor = after_pass(charges.group, std::move(tensor), pass);
      if (&pass == &shape.passes.back()) {
        if (next == phases.end() || own->is_pinned) break;
        const SectorRunShape& later = next->phase.shape;
        writer.cut = legs_of(shape.block_cut, shape.output_cut);
        reader = {&later.passes.front(), legs_of(later.input_cut, later.block_cut)};
      }
      tensor.legs = best_order(charges, tensor.legs, writer, reader);
      pass.order = indices_of(tensor.legs);
    }
  }
}

void fill_small_tiles(const ChargeTable& charges, std::span<PlannedPhase> phases) {
  for (PlannedPhase& planned : phases) {
    SectorRunShape& shape = planned.phase.shape;
    SectorTensor tensor = shape.input;
    for (SectorPassShape& pass : shape.passes) {
      hang_detection::tick();
      pass.idle = idle_legs(charges, tensor, shape.block_cut, pass);
      tensor = after_pass(charges.group, std::move(tensor), pass);
    }
  }
}

}  // namespace harrow::sectors
