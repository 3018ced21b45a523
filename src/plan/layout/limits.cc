#include "plan/layout/limits.h"

#include <algorithm>
#include <cmath>

#include "plan/layout/tunables.h"
#include "plan/tunables.h"
#include "tensor/tunables.h"

namespace harrow::layout {
namespace {

// A gang that the user asked for shares out even tiny tensors.
bool distributes_all(const Problem& problem) {
  return problem.fixed_gang > 1u;
}

Limits::Valleys valleys_for(const Problem& problem) {
  using enum Limits::Valleys;
  if (!problem.environments.empty()) return kAll;
  if (restores_slowly(problem)) return kSome;
  const double bytes = problem.widest * size_of(problem.network.element);
  return !problem.profile.embedded && bytes >= kLeastBytesForValleys ? kFew : kNone;
}

// Of the job's work, the share in steps whose smaller side has over `operand` elements.
double share_of_multiplies(const Problem& problem, double operand) {
  const ModeTree& tree = problem.tree;
  double work = 0;
  for (TreeId id = 0; id < tree.size(); ++id) {
    const TreeNode& node = tree[id];
    if (node.is_leaf()) continue;
    const auto [smaller, larger] =
        std::minmax(tree[node.main].elements, tree[node.operand].elements);
    if (smaller <= operand) continue;
    const double moving = kWorkOfSentElement * (smaller + larger + node.elements);
    work += (tree.step_multiply_adds(id) + moving) * (node.varies ? problem.table.slices() : 1);
  }
  return work / std::max(1.0, multiply_adds(tree, problem.table.slices()));
}

// Of the operands up to `most` elements, the largest that has to be replicated: a multiply holds
// all three of its tensors at once, and those of its step would then set the job's peak.
double largest_needed_operand(const Problem& problem, double most) {
  const ModeTree& tree = problem.tree;
  double needed = std::min(most, kCheapOperandElements);
  for (TreeId id = 0; id < tree.size(); ++id) {
    const TreeNode& node = tree[id];
    if (node.is_leaf()) continue;
    const auto [smaller, larger] =
        std::minmax(tree[node.main].elements, tree[node.operand].elements);
    const bool fits = smaller + larger + node.elements <= kFullShare * problem.widest;
    if (smaller <= most && !fits) needed = std::max(needed, smaller);
  }
  return needed;
}

// A few steps of a long job should not decide how many nodes it needs. But a replicated operand
// keeps its place on every member for the whole job, and so does a multiply's workspace.
void spare_memory_in_rare_steps(const Problem& problem, Limits& limits) {
  const double needed = largest_needed_operand(problem, limits.operand);
  if (share_of_multiplies(problem, needed) <= kMinorShareOfMultiplies) limits.operand = needed;
  const double product_block =
      std::min(limits.usual_block(problem.widest) / 2, kMinorProductShare * problem.pool);
  limits.product_block = std::max(limits.small_block, product_block);
}

}  // namespace

bool restores_slowly(const Problem& problem) {
  const double rate = std::min(problem.profile.rates.disk_bytes_per_node, kStreamRate);
  return !problem.profile.embedded &&
         Seconds(std::min(problem.widest, problem.pool) * size_of(problem.network.element) / rate) >
             kSlowRestore;
}

Limits limits_for(const Problem& problem, Rank gang_size, double block, double kept) {
  Limits limits{
      .block = block,
      .whole = gang_size == 1 || distributes_all(problem) ? block : kWholeShareOfBlock * block,
      .small_block = std::min(block, kSmallBlockElements),
      .operand = std::min(kOperandBlocks * block, std::max(block, problem.pool / 4)),
      .window = kWindowBlocks * block,
      .pieces = problem.widest / kSmallPieceElements,
      .spare = std::min(problem.widest, spare_elements(problem, gang_size)),
      .kept = kept,
      .lanes = static_cast<unsigned>(2 * kRowBytes / size_of(in_double(problem.network.element))),
      .threads = problem.profile.threads,
      .valleys = valleys_for(problem)};
  if (const double threads = gang_size * problem.profile.threads; threads > 1) {
    limits.blocks =
        std::clamp<double>(problem.widest / block, gang_size, kBlocksPerThread * threads);
  }
  if (distributes_all(problem)) {
    limits.operand = std::min(limits.operand, std::cbrt(problem.widest * problem.widest));
  }
  limits.multiplies_matter = share_of_multiplies(problem, limits.operand) > kMinorShareOfMultiplies;
  limits.product_block = block;
  if (limits.multiplies_matter) {
    const double shared = std::min(kSharedProductBlocks * block, kMinorProductShare * problem.pool);
    if (problem.profile.embedded) limits.product_block = std::max(block, shared);
    return limits;
  }
  if (gang_size > 1) spare_memory_in_rare_steps(problem, limits);
  limits.window = kLeastWindowBlocks * limits.product_block;
  return limits;
}

double largest_block(const Problem& problem, Rank gang_size) {
  const double lone =
      std::max(kLoneBlockElementsPerThread * problem.profile.threads, problem.widest / kMostBlocks);
  const double useful =
      gang_size == 1 ? std::min(2 * problem.widest, lone) : problem.widest / (2 * gang_size);
  const double least = distributes_all(problem) ? 1 : kSmallBlockElements;
  return std::exp2(std::floor(std::log2(std::max(least, std::min(useful, problem.pool / 4)))));
}

double spare_elements(const Problem& problem, Rank gang_size) {
  return kSpareShareOfMemory * problem.pool * gang_size;
}

}  // namespace harrow::layout
