#include "plan/cost_model.h"

#include <algorithm>

#include "plan/geometry.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

// Members differ only in where their ranges begin, so a few stand for all.
constexpr Rank kSampledMembers = 4;
// Evenly spaced terms of a multiply that stand for all.
constexpr std::uint64_t kSampledTerms = 32;

// How many blocks come from other members over all terms. A term needs those of the first term,
// `needed`, moved along by `shift(term)`.
template <typename Shift>
double count_received(const std::vector<std::uint64_t>& needed, BlockRange own, std::uint64_t terms,
                      Shift shift) {
  const std::uint64_t samples = std::min(terms, kSampledTerms);
  double received = 0;
  for (std::uint64_t sample = 0; sample < samples; ++sample) {
    const std::uint64_t by = shift(sample * terms / samples);
    received +=
        std::ranges::count_if(needed, [&](auto block) { return !own.contains(block + by); });
  }
  return received * terms / samples;
}

double block_seconds(const Program& program, const Load& load, const GangRates& rates) {
  return rates.disk(volume(program.values[load.result].modes));
}

double block_seconds(const Program& program, const Phase& phase, const GangRates& rates) {
  const RunCost cost = run_cost(run_shape(program, phase), program.threads);
  return rates.arithmetic(cost.weighted_multiply_adds) + rates.memory(cost.elements_moved) +
         rates.run_overhead(phase.steps.size());
}

double block_seconds(const Program& program, const Multiply& multiply, const GangRates& rates) {
  const MultiplyGeometry geometry(program, multiply);
  return geometry.terms() *
         (rates.product(weighted_multiply_adds(geometry.product())) + rates.run_overhead(1));
}

const Modes& worked_blocks(const Program& program, const Operation& operation) {
  if (const auto* phase = std::get_if<Phase>(&operation.action)) return phase->block_modes;
  return program.values[result_of(operation)].block_modes;
}

}  // namespace

double weighted_multiply_adds(const ProductShape& shape) {
  double work = shape.batch;
  double slowdown = 1;
  for (double extent : {shape.rows, shape.inner, shape.columns}) {
    work *= extent;
    slowdown += kProductRampExtent / extent;
  }
  return work * slowdown;
}

CostModel::CostModel(const Program& program, const ClusterProfile& profile) : program_(program) {
  const GangRates rates(profile, 1);
  block_seconds_.reserve(program.operations.size());
  for (const Operation& operation : program.operations) {
    block_seconds_.push_back(
        std::visit([&](const auto& action) { return block_seconds(program, action, rates); },
                   operation.action));
  }
}

Cost CostModel::operation(std::size_t number, const GangRates& rates) const {
  const Operation& operation = program_.operations[number];
  Cost cost;
  if (const auto* phase = std::get_if<Phase>(&operation.action)) cost = cost_of(*phase, rates);
  if (const auto* fat = std::get_if<Multiply>(&operation.action)) cost = cost_of(*fat, rates);
  const Modes& blocks = worked_blocks(program_, operation);
  const double turns = blocks.empty() ? rates.replicated_turns() : rates.turns(volume(blocks));
  cost.time = kOperationTime +
              Seconds(rates.overlapped(turns * block_seconds_[number], cost.time.count(), turns));
  return cost;
}

ProgramCost CostModel::program(const GangRates& rates) const {
  ProgramCost total;
  for (std::size_t number = 0; number < program_.operations.size(); ++number) {
    const Cost cost = operation(number, rates);
    Cost& part = number < program_.invariant_operations ? total.invariant : total.slice;
    part.time += cost.time;
    part.bytes_sent += cost.bytes_sent;
    part.exchanges += cost.exchanges;
  }
  return total;
}

Cost CostModel::cost_of(const Phase& phase, const GangRates& rates) const {
  const Value& result = program_.values[phase.result];
  const Modes& from = phase.block_modes;
  if (from == result.block_modes) return {};
  const double elements = volume(result.block_modes) * volume(result.modes);
  const double share = share_sent(from, result.block_modes, rates.gang_size());
  return {.time = Seconds(rates.exchange(from, result.block_modes, elements)),
          .bytes_sent = share * elements * sizeof(Complex),
          .exchanges = 1};
}

Cost CostModel::cost_of(const Multiply& multiply, const GangRates& rates) const {
  const MultiplyGeometry geometry(program_, multiply);
  const Rank gang_size = rates.gang_size();
  const Deal deal(gang_size);
  const Rank samples = std::min(gang_size, kSampledMembers);
  const std::uint64_t blocks = volume(program_.values[multiply.result].block_modes);
  double elements = 0, messages = 0;
  const auto add_groups = [&](Rank member, BlockRange group, std::uint64_t count) {
    if (count == 0) return;
    const auto add_operand = [&](ValueId id, const std::vector<std::uint64_t>& needed, auto shift) {
      const Value& operand = program_.values[id];
      const BlockRange own = deal.owned(member, volume(operand.block_modes));
      const double received = count * count_received(needed, own, geometry.terms(), shift);
      elements += received * volume(operand.modes) / samples;
      messages += received / samples;
    };
    add_operand(multiply.left, geometry.left_blocks(group, 0),
                [&](std::uint64_t term) { return geometry.left_block(0, term); });
    add_operand(multiply.right, geometry.right_blocks(group, 0),
                [&](std::uint64_t term) { return geometry.right_block(0, term); });
  };
  for (Rank sample = 0; sample < samples; ++sample) {
    const Rank member = (2 * sample + 1) * gang_size / (2 * samples);
    const BlockRange owned = deal.owned(member, blocks);
    // Its first group stands for all the full ones.
    const std::uint64_t full = multiply.blocks_per_group;
    add_groups(member, {owned.begin, owned.begin + full}, owned.size() / full);
    add_groups(member, {owned.end - owned.size() % full, owned.end}, 1);
  }
  return {.time = Seconds(rates.replicated_turns() *
                          rates.network(elements, messages, kLinksBusyInMultiply)),
          .bytes_sent = gang_size * elements * sizeof(Complex)};
}

Seconds predict(const Plan& plan, const ClusterProfile& profile, Rank gang_size) {
  const GangRates rates(profile, gang_size);
  const ProgramCost cost = CostModel(plan.program, profile).program(rates);
  return Seconds(rates.forming()) + cost.invariant.time + plan.slices * cost.slice.time;
}

}  // namespace harrow
