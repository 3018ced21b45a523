#include "plan/anatomy.h"

#include <map>

#include "plan/cost/cost_model.h"
#include "plan/krylov/product.h"
#include "plan/layout/mode_tree.h"

namespace harrow {
namespace {

Slicing slicing_of(const Program& program) {
  std::map<IndexId, std::uint64_t> factors;
  for (Mode mode : program.sliced) {
    factors.try_emplace(program.origins[mode.id].index, 1).first->second *= mode.size;
  }
  Slicing slicing;
  for (auto [index, factor] : factors) slicing.push_back({index, factor});
  return slicing;
}

}  // namespace

std::vector<TreeTensor> tree_tensors(const Plan& plan) {
  const layout::ModeTable table(plan.network, slicing_of(plan.program));
  const std::optional<Krylov>& row = plan.program.krylov;
  const layout::ModeTree tree(row ? krylov::product_network(plan.network, *row) : plan.network,
                              plan.path, table, plan.program.readings);
  std::vector<TreeTensor> tensors;
  for (layout::TreeId id = 0; id < tree.size(); ++id) {
    tensors.push_back({tree[id].elements, tree.step_multiply_adds(id)});
  }
  return tensors;
}

std::vector<Moment> course_of(const Plan& plan, const ClusterProfile& profile) {
  const CostModel model(plan.program, profile);
  const GangRates rates(profile, plan.program.element, plan.gang_size);
  std::vector<Moment> course;
  Seconds elapsed{};
  for (const BlockedBytes& blocked : blocked_memory_over_time(plan.program, plan.gang_size)) {
    const Cost cost = model.operation(course.size(), rates);
    course.push_back({.end = elapsed += cost.time,
                      .blocked = blocked,
                      .exchange = cost.bytes_sent > 0,
                      .checkpoint = plan.program.operations[course.size()].checkpoint_after});
  }
  return course;
}

}  // namespace harrow
