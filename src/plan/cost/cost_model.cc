#include "plan/cost/cost_model.h"

#include <algorithm>
#include <bit>
#include <set>

#include "base/confinement.h"
#include "plan/backward/gradient_shape.h"
#include "plan/liveness.h"
#include "plan/multiply_geometry.h"
#include "plan/tunables.h"
#include "tensor/sectors/slices.h"
#include "tensor/sectors/trellis.h"

namespace harrow {
namespace {

// Members differ only in where their ranges begin, so a few stand for all.
constexpr Rank kSampledMembers = 4;
// Evenly spaced terms of a multiply that stand for all.
constexpr std::uint64_t kSampledTerms = 32;

struct Traffic {
  double elements = 0;
  double messages = 0;
};

// Adds what a member receives for a group over all terms, `times` over.
void add_received(const MultiplyGeometry& geometry, const BlockMap& block_map, Rank member,
                  BlockRange group, double times, Traffic& traffic) {
  if (times == 0) return;
  const std::uint64_t samples = std::min(geometry.terms(), kSampledTerms);
  const Round round = geometry.round(group);
  for (Side side : {Side::kLeft, Side::kRight}) {
    const BlockRange own = block_map.owned(member, geometry.blocks(side));
    double blocks = 0;
    for (std::uint64_t sample = 0; sample < samples; ++sample) {
      const std::uint64_t shift = geometry.shift(side, sample * geometry.terms() / samples);
      blocks += std::ranges::count_if(round.needs, [&](const Round::Need& need) {
        return need.side == side && !own.contains(need.block + shift);
      });
    }
    blocks *= times * geometry.terms() / samples;
    traffic.elements += blocks * geometry.block_elements(side);
    traffic.messages += blocks;
  }
}

// How many owners a member's first window asks at once.
double count_owners_asked(const MultiplyGeometry& geometry, const BlockMap& block_map, Rank member,
                          std::uint64_t window) {
  const Round round = geometry.round(geometry.first_group(member, block_map));
  std::set<Rank> owners;
  std::uint64_t asked = 0;
  for (std::uint64_t turn = 0; turn < std::min(geometry.terms(), kSampledTerms); ++turn) {
    const std::uint64_t term = geometry.term(member, block_map, turn);
    for (const auto& [side, block, last_product] : round.needs) {
      const Rank owner = block_map.owner(block + geometry.shift(side, term), geometry.blocks(side));
      if (owner == member) continue;
      asked += geometry.block_elements(side);
      if (asked > window) return owners.size();
      owners.insert(owner);
    }
  }
  return owners.size();
}

double block_seconds(const Program& program, const Load& load, const GangRates& rates) {
  return rates.disk(volume(program.values[load.result].modes));
}

double block_seconds(const Program& program, const Multiply& multiply, const GangRates& rates) {
  const MultiplyGeometry geometry(program, multiply);
  // Threads take strips of the rows, and each packs the right operand for itself.
  const ProductShape whole = geometry.product();
  ProductShape strip = whole;
  strip.rows = divide_up(whole.rows, divide_up(program.threads, whole.batch));
  const double weighted = weighted_multiply_adds(strip) * whole.rows / strip.rows;
  return geometry.terms() * rates.product(weighted, program.threads);
}

double block_seconds(const Program&, const Ones&, const GangRates&) {
  return 0;
}

double block_seconds(const Program& program, const Gradient& gradient, const GangRates& rates) {
  return gradient_seconds(program, gradient.phase, rates);
}

// One member does it for the whole gang: see cost_of_collecting().
double block_seconds(const Program&, const Collect&, const GangRates&) {
  return 0;
}

double block_seconds(const Program& program, const Copy& copy, const GangRates& rates) {
  return rates.disk(volume(program.values[copy.result].modes));
}

double block_seconds(const Program& program, const Take& take, const GangRates& rates) {
  return rates.memory(2.0 * volume(program.values[take.result].modes));
}

double block_seconds(const Program& program, const Join& join, const GangRates& rates) {
  const Value& result = program.values[join.result];
  return result.blocked() ? 0 : rates.memory(2.0 * volume(result.modes));
}

// All terms share one pass, but each of their multiply-adds loads both its factors.
double block_seconds(const Program& program, const Observe& observe, const GangRates& rates) {
  constexpr double kSlowdown = 2;
  return rates.arithmetic(kSlowdown * multiply_adds_per_block(program, observe)) +
         rates.memory(volume(program.values[observe.input].modes));
}

// It waits for memory, and not for arithmetic.
double block_seconds(const Program& program, const KrylovStep& step, const GangRates& rates) {
  return rates.memory(volume(program.values[step.vector].modes) +
                      multiply_adds_per_block(program, step) / 2);
}

// Members add up the operands' adjoints along a tree, and then pass them back down.
Cost cost_of_adding(const Program& program, const Gradient& gradient, const GangRates& rates) {
  if (gradient.phase.block_modes.empty()) return {};
  double elements = 0;
  for (ValueId id : gradient.operand_adjoints) elements += whole_elements(program.values[id]);
  const double levels = 2.0 * std::bit_width(rates.gang_size() - 1);
  return {.time = levels * (Seconds(rates.network(elements, 1, 1)) + kExchangeLatency),
          .bytes_sent = 2.0 * (rates.gang_size() - 1) * elements * size_of(program.element)};
}

// By operation: one member's own work on one block.
std::vector<double> time_blocks(const Program& program, const ClusterProfile& profile,
                                RunCosts& runs) {
  const GangRates rates(profile, program.element, 1);
  const auto seconds_of = [&]<typename Action>(const Action& action) {
    if constexpr (std::is_same_v<Action, Phase>) {
      const unsigned threads = program.threads_per_run(action);
      return rates.run(runs.of(program, action, threads), action.steps.size(), threads);
    } else {
      return block_seconds(program, action, rates);
    }
  };
  std::vector<double> seconds;
  seconds.reserve(program.operations.size());
  for (const Operation& operation : program.operations) {
    seconds.push_back(std::visit(seconds_of, operation.action));
  }
  return seconds;
}

// Of the result of a phase. Pieces in sectors are all as large as the largest, but only their
// entries are sent. This counts those roughly.
double elements_to_send(const Program& program, const Phase& phase) {
  const double room = whole_elements(program.values[phase.result]);
  const SectorPhase* sectors = program.sectors_of(phase.result);
  if (!sectors || sectors->shape.output_cut.parts == 1) return room;
  const ChargeTable& charges = program.charges;
  const SectorRunShape& shape = sectors->shape;
  const auto dealt_share = [&](const Cut& cut) {
    double states = 0;
    for (const Sector& sector : dealt_sectors(charges, cut)) states += sector.states;
    return states / dense_volume(charges, cut.legs);
  };
  const double entries =
      most_stored(charges, output_of(charges.group, shape), sliced_after(shape), {});
  const double images = adds_images(charges, shape.block_cut, shape.output_cut) ? 2 : 1;
  return std::min(room,
                  images * entries * dealt_share(shape.block_cut) * dealt_share(shape.output_cut));
}

// By operation. 0 unless it is a phase that changes its block modes.
std::vector<double> count_sent(const Program& program) {
  std::vector<double> elements;
  elements.reserve(program.operations.size());
  for (const Operation& operation : program.operations) {
    const auto* phase = std::get_if<Phase>(&operation.action);
    const bool exchanges = phase && phase->block_modes != program.values[phase->result].block_modes;
    elements.push_back(exchanges ? elements_to_send(program, *phase) : 0);
  }
  return elements;
}

Cost cost_of_collecting(const Program& program, const Collect& collect, const GangRates& rates) {
  const double elements = whole_elements(program.values[collect.adjoint]);
  return {.time = kCollectTime + elements * kCollectTimePerElement + Seconds(rates.disk(elements))};
}

}  // namespace

double gradient_seconds(const Program& program, const Phase& phase, const GangRates& rates) {
  const double runs =
      kRunsPerGradientStep * std::ranges::count(phase.steps, false, &Absorb::joins_next);
  RunCost mean = gradient_cost(program, phase);
  mean.weighted_multiply_adds /= runs;
  mean.elements_moved /= runs;
  return runs * rates.run(mean, 1, program.threads_per_run(phase));
}

double weighted_multiply_adds(const ProductShape& shape) {
  return time_per_multiply_add(shape.element) * shape.multiply_adds() *
         (1 + kRampRows / shape.rows + kRampInner / shape.inner + kRampColumns / shape.columns);
}

CostModel::CostModel(const Program& program, const ClusterProfile& profile)
    : program_(program), sent_elements_(count_sent(program)) {
  RunCosts runs;
  block_seconds_ = time_blocks(program, profile, runs);
}

CostModel::CostModel(const Program& program, const ClusterProfile& profile, RunCosts& runs)
    : program_(program),
      block_seconds_(time_blocks(program, profile, runs)),
      sent_elements_(count_sent(program)) {}

Cost CostModel::operation(std::size_t number, const GangRates& rates) const {
  const Operation& operation = program_.operations[number];
  Cost cost;
  const auto* phase = std::get_if<Phase>(&operation.action);
  if (phase) cost = cost_of(*phase, sent_elements_[number], rates);
  if (const auto* fat = std::get_if<Multiply>(&operation.action)) cost = cost_of(*fat, rates);
  if (const auto* gradient = std::get_if<Gradient>(&operation.action)) {
    phase = &gradient->phase;
    cost = cost_of_adding(program_, *gradient, rates);
  }
  if (const auto* collect = std::get_if<Collect>(&operation.action)) {
    return cost_of_collecting(program_, *collect, rates);
  }
  const Modes& blocks = worked_blocks(program_, operation);
  const double turns = blocks.empty()
                           ? rates.replicated_turns()
                           : rates.turns(volume(blocks), phase ? phase->blocks_at_once : 1);
  cost.time = kOperationTime +
              Seconds(rates.overlapped(turns * block_seconds_[number], cost.time.count(), turns));
  if (number >= program_.invariant_operations) cost.time /= slices_at_once(rates.gang_size());
  return cost;
}

ProgramCost CostModel::program(const GangRates& rates) const {
  heed_confinement();
  ProgramCost total;
  for (std::size_t number = 0; number < program_.operations.size(); ++number) {
    const Cost cost = operation(number, rates);
    Cost& part = number < program_.invariant_operations ? total.invariant : total.slice;
    part.time += cost.time / program_.operations[number].period;
    part.bytes_sent += cost.bytes_sent;
    part.exchanges += cost.exchanges;
  }
  return total;
}

Cost CostModel::cost_of(const Phase& phase, double elements, const GangRates& rates) const {
  const Value& result = program_.values[phase.result];
  const Modes& from = phase.block_modes;
  if (from == result.block_modes) return {};
  const double share = share_sent(from, result.block_modes, rates.gang_size());
  return {.time = Seconds(rates.exchange(from, result.block_modes, elements)),
          .bytes_sent = share * elements * size_of(program_.element),
          .exchanges = 1};
}

Cost CostModel::cost_of(const Multiply& multiply, const GangRates& rates) const {
  const MultiplyGeometry geometry(program_, multiply);
  const Rank gang_size = rates.gang_size();
  const BlockMap block_map(gang_size);
  const Rank samples = std::min(gang_size, kSampledMembers);
  const std::uint64_t blocks = volume(program_.values[multiply.result].block_modes);
  Traffic mean;  // Of the members that have blocks.
  for (Rank sample = 0; sample < samples; ++sample) {
    const Rank member = block_map.owner((2 * sample + 1) * blocks / (2 * samples), blocks);
    const BlockRange owned = block_map.owned(member, blocks);
    // Its first group stands for all the full ones.
    const std::uint64_t full = multiply.blocks_per_group;
    const double full_groups = owned.size() / full;
    add_received(geometry, block_map, member, {owned.begin, owned.begin + full},
                 full_groups / samples, mean);
    add_received(geometry, block_map, member, {owned.end - owned.size() % full, owned.end},
                 1.0 / samples, mean);
  }
  const double owners = count_owners_asked(geometry, block_map, block_map.owner(blocks / 2, blocks),
                                           multiply.window_elements);
  const double seconds = rates.network(mean.elements, mean.messages, kBusyShareOfOwners * owners);
  return {.time = Seconds(rates.replicated_turns() * seconds + rates.meeting()),
          .bytes_sent =
              std::min<double>(gang_size, blocks) * mean.elements * size_of(program_.element)};
}

}  // namespace harrow
