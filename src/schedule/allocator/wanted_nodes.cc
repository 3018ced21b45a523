#include "schedule/allocator/wanted_nodes.h"

namespace harrow::schedule {

Loans spare_wanted_nodes(const std::set<NodeId>& wanted, const Nodes& nodes, const Loans& before,
                         const std::function<Loans(const Nodes&)>& allocate_among) {
  Loans otherwise = allocate_among(nodes);
  const auto is_live = [&](const NodeId& node) { return nodes.contains(node); };
  const auto first = std::ranges::find_if(wanted, is_live);
  if (first == wanted.end()) return otherwise;

  Nodes sparing = nodes;
  for (auto& [id, node] : sparing) node.profile.draining |= wanted.contains(id);
  Loans loans = allocate_among(sparing);
  for (auto& [job, loan] : loans) {
    if (!loan.reason.empty()) {
      loan.reason = otherwise.at(job).reason;
      if (loan.reason.empty()) {
        loan.reason = fmt::format("it makes way while node {} plans a large submission", *first);
      }
    }
    const auto is_wanted = [&](const NodeRef& node) { return wanted.contains(node.id); };
    if (std::ranges::any_of(loan.recalled, is_wanted))
      loan.haste = std::max(loan.haste, Haste::kWaitingJob);
    // A loan's number rises only if it has changed.
    const Loan old = before.contains(job) ? before.at(job) : Loan{};
    loan.number = old.number;
    if (loan != old) ++loan.number;
  }
  return loans;
}

}  // namespace harrow::schedule
