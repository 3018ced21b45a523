#include "prepare/real_norms.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "network/norms/mixing.h"
#include "network/norms/parted_form.h"
#include "network/norms/real_leaves.h"
#include "prepare/planning.h"
#include "prepare/tunables.h"

namespace harrow {
namespace {

using norms::RealForm;

struct Choice {
  std::optional<RealForm> form;  // None for the network as it was given.
  RoughPlan plan;
  Seconds leaf_time{};

  Seconds time() const {
    return plan.time * (form && form->path ? kPartedFormPenalty : 1) + leaf_time;
  }
  auto rank() const { return std::pair(plan.excess, time()); }
};

class Chooser {
 public:
  Chooser(const Network& given, const Submission& submission, const Planning& planning,
          RealKind kind)
      : given_(given),
        kind_(kind),
        planning_(planning),
        profile_(planning.profile_for(1)),
        request_(submission.plan) {
    // That of a real form is not known until its leaves are made, so all are weighed without.
    request_.found_symmetry.reset();
  }

  std::optional<RealForm> choose(RealForm merged, LeafReader& leaves, Bytes memory) {
    const bool leaks = norms::mixes_unlike_entries(given_, leaves, merged);
    if (leaks && kind_ == RealKind::kStable) return std::nullopt;
    RoughPlan plan = estimate(merged.network, std::nullopt, likely_identities(merged));
    if (plan.path.empty()) return std::nullopt;
    if (merged.purpose == norms::Purpose::kValue && !merged.is_fermionic &&
        is_wanted(leaks || norms::has_unbalanced_bond(given_, leaves, merged, memory))) {
      offer_parted(merged, plan.path, norms::Parting::kAnySite);
      if (plan.is_in_parts || (!choices_.empty() && choices_.back().plan.is_in_parts))
        offer_parted(merged, plan.path, norms::Parting::kLevelSites);
    }
    if (is_wanted(leaks)) offer(std::move(merged), std::move(plan));
    if (choices_.empty()) return std::nullopt;
    if (kind_ == RealKind::kStable)
      choices_.insert(choices_.begin(), {.plan = estimate(given_, std::nullopt)});
    if (kind_ == RealKind::kLeaky && best().plan.excess > 0) return std::nullopt;
    lay_out_close_rivals();
    return std::move(best().form);
  }

  bool fits_planning(const RealForm& form) const {
    return !planning_.memory || planning_need(form.network) <= *planning_.memory;
  }

 private:
  bool is_wanted(bool leaks) const { return leaks == (kind_ == RealKind::kLeaky); }
  Choice& best() { return *std::ranges::min_element(choices_, {}, &Choice::rank); }

  // The real leaves are not yet made, so any operator may be an outer product.
  static std::vector<std::uint32_t> likely_identities(const RealForm& form) {
    std::vector<std::uint32_t> found;
    if (form.purpose == norms::Purpose::kValue) return found;
    for (std::uint32_t leaf = 0; leaf < form.recipes.size(); ++leaf) {
      const std::optional<norms::Site>& site = form.recipes[leaf].site;
      if (site && !site->bra) found.push_back(leaf);
    }
    return found;
  }

  // Options name tensors and indices, so each network has its own.
  PlanOptions options_for(const Network& network, const std::optional<SsaPath>& path,
                          std::vector<std::uint32_t> outer_products) const {
    PlanOptions options = plan_options(request_, network);
    options.share = planning_.share;
    options.search_memory = planning_.memory;
    options.outer_products = std::move(outer_products);
    options.path = path;
    return options;
  }

  RoughPlan estimate(const Network& network, const std::optional<SsaPath>& path,
                     std::vector<std::uint32_t> outer_products = {}) const {
    const PlanOptions options = options_for(network, path, std::move(outer_products));
    if (planning_.recall_rough) return planning_.recall_rough(network, profile_, options);
    return rough_plan(network, profile_, options, planning_.stop);
  }

  void offer_parted(const RealForm& merged, const SsaPath& path, norms::Parting parting) {
    std::optional<RealForm> parted = norms::parted_form(given_, merged, path, parting);
    if (!parted || !fits_planning(*parted)) return;
    RoughPlan plan = estimate(parted->network, parted->path);
    offer(std::move(*parted), std::move(plan));
  }

  // One node computes the leaves, and then every member gets them and loads them.
  void offer(RealForm form, RoughPlan plan) {
    const norms::LeafCost leaves = norms::cost_of_leaves(given_, form);
    if (leaves.elements * sizeof(Complex) > planning_.room_for_leaves(plan.fewest_nodes)) return;
    choices_.push_back({std::move(form), std::move(plan),
                        leaves.products * kLeafProductTime + leaves.elements * kLeafElementTime});
  }

  // The search's estimate ranks the orders of one network well, but the forms' steps are so unlike
  // that it can be twice as far off for one as for another. A long job is worth the cost model's.
  void lay_out_close_rivals() {
    const auto [excess, least] = best().rank();
    if (excess > 0 || least < kLeastTimeToLayOutForms || request_.objective != Objective::kTime)
      return;
    std::erase_if(choices_, [&](const Choice& one) {
      return one.plan.excess > 0 || one.time() > kDoubtOfRoughTimes * least;
    });
    if (choices_.size() == 1) return;
    std::vector<Seconds> times;
    for (const Choice& one : choices_) {
      const Network& network = one.form ? one.form->network : given_;
      const PlanOptions options =
          options_for(network, one.plan.path,
                      one.form ? likely_identities(*one.form) : std::vector<std::uint32_t>());
      times.push_back(time_if_laid_out(network, profile_, options, planning_.stop));
    }
    // Only a full search can tell whether a form fits after all. But it seldom does so in parts.
    for (std::size_t i = 0; i < times.size(); ++i) {
      if (std::isinf((choices_[i].plan.is_in_parts ? std::ranges::min(times) : times[i]).count()))
        return;
    }
    for (std::size_t i = 0; i < times.size(); ++i) choices_[i].plan.time = times[i];
  }

  const Network& given_;
  const RealKind kind_;
  const Planning& planning_;
  const ClusterProfile profile_;
  PlanRequest request_;
  std::vector<Choice> choices_;
};

// Half of the memory is for the forms' structure.
Bytes memory_for_leaves(const Planning& planning) {
  return planning.memory.value_or(std::numeric_limits<Bytes>::max()) / 2;
}

std::optional<RealForm> choose_form(const Network& network, const LeafFile& leaf_file,
                                    const Submission& submission, const Planning& planning,
                                    RealKind kind) {
  const PlanRequest& request = submission.plan;
  const bool names_its_parts = request.path || !request.sliced_indices.empty();
  if (is_real(network.element) || submission.whole_tensors || names_its_parts) return std::nullopt;

  const Bytes memory = memory_for_leaves(planning);
  const auto purpose =
      request.environments ? norms::Purpose::kEnvironments : norms::Purpose::kValue;
  LeafReader leaves(leaf_file);
  std::optional<RealForm> form =
      norms::merged_form(network, leaves, purpose, memory,
                         request.found_symmetry ? &*request.found_symmetry : nullptr);
  if (!form) return std::nullopt;
  Chooser chooser(network, submission, planning, kind);
  if (!chooser.fits_planning(*form)) return std::nullopt;
  return chooser.choose(std::move(*form), leaves, memory);
}

}  // namespace

bool seems_to_fit_in_leaky_form(const Network& network, const LeafFile& leaf_file,
                                const Submission& submission, const Planning& planning) {
  return choose_form(network, leaf_file, submission, planning, RealKind::kLeaky).has_value();
}

std::optional<RealNetwork> make_real_if_cheaper(const Network& network, LeafFile& leaf_file,
                                                const Submission& submission,
                                                const Planning& planning, RealKind kind) {
  std::optional<RealForm> form = choose_form(network, leaf_file, submission, planning, kind);
  if (!form) return std::nullopt;
  const TemporaryFolder scratch(leaf_file.path.parent_path());
  const LeafFile real_file = LeafFile::fresh(scratch.path() / "real");
  if (!norms::write_leaves(network, leaf_file, *form, real_file, memory_for_leaves(planning),
                           planning.stop)) {
    return std::nullopt;
  }
  leaf_file.replace_with(real_file);
  return RealNetwork{
      std::move(form->network), std::move(form->path),
      form->has_imaginary_part ? ComplexResult::kBothParts : ComplexResult::kRealPart};
}

}  // namespace harrow
