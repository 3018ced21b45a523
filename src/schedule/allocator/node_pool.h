// The nodes that a waiting job can have without stopping another: those that are idle, those that
// are being given back, and those that running jobs hold beyond their needs.
#pragma once

#include <set>
#include <vector>

#include "schedule/allocator/capacity.h"

namespace harrow::schedule {

using NodeList = std::vector<const LiveNode*>;

class NodePool {
 public:
  // `jobs` must keep their places while it is used.
  NodePool(std::vector<Applicant>& jobs, const Capacity& capacity, const NodeId& allocator,
           const std::set<NodeId>& planners);

  std::size_t size() const { return unclaimed_; }
  // Whether the job may be lent this node, wherever it is now.
  bool suits(const Applicant& job, const LiveNode& node) const;
  bool suits(const Applicant& job, const NodeRef& node) const;
  // What the unclaimed nodes that suit the job could hold of it.
  GangCapacity room_for(const Applicant& job) const;

  // Keeps from later jobs the nodes that serve this one soonest, or all that suit it if too few.
  NodeList claim(const Applicant& job);
  void release_all();

  // Claims nodes for a job that waits, and lends them if no other job holds any. Otherwise it
  // recalls them, and returns false.
  bool lend_gang(Applicant& job);
  // Lends a running job idle nodes up to its target, as long as `spares` stay idle.
  void lend_idle(Applicant& job, std::size_t spares);

 private:
  struct Offer {
    const LiveNode* node = nullptr;
    Applicant* holder = nullptr;
    std::size_t place = 0;  // From 1, among the nodes that its holder works on; otherwise 0.
    std::size_t tier = 0;   // Idle nodes of one tier differ only in their racks.
    bool claimed = false;
  };

  void offer_idle(NodeList idle, const std::map<std::string_view, double>& busy_threads,
                  const NodeId& allocator, const std::set<NodeId>& planners);
  static bool is_saving_for_a_notice(const Offer& offer);
  auto cost(const Applicant& job, const Offer& offer) const;
  static void sort_by_rack(const Applicant& job, std::vector<Offer*>& offers);
  template <typename Wanted>
  std::vector<Offer*> best_first(const Applicant& job, Wanted wanted);
  std::vector<Offer*> claim_offers(const Applicant& job, GangCapacity& gang);

  const Capacity& capacity_;
  std::vector<Offer> offers_;
  std::size_t unclaimed_ = 0;
};

}  // namespace harrow::schedule
