#include "prepare/forms.h"

#include <cmath>
#include <limits>
#include <utility>

#include "base/codec.h"
#include "execute/accuracy/accuracy.h"
#include "network/bond_weights.h"
#include "network/outer_products.h"
#include "plan/order/tunables.h"
#include "plan/sectors/tunables.h"
#include "prepare/proved_norms.h"
#include "prepare/real_norms.h"
#include "prepare/splitting.h"
#include "prepare/tunables.h"

namespace harrow {
namespace {

// The real form keeps only the factors Z2 of a symmetry, and a split may keep nothing. Any other
// factor gains more than those forms do. So does a norm's mirror, if its sites are costly to merge.
bool beats_other_forms(const Symmetry& found, const Network& network, const PlanRequest& request) {
  if (std::ranges::max(found.charges.group.orders) > 2) return true;
  return !found.conjugates.empty() && !request.environments &&
         std::ranges::any_of(network.inputs, [&](const Indices& axes) {
           return count_elements(network, axes) > sectors::kMostElementsOfMergedKet;
         });
}

// Looking for a norm's mirror, and weighing its forms, takes as long as these.
constexpr double kFlopsPerTensorToMirror = 5e5;

// Otherwise infinite.
double flops_if_quickly_known(const Network& network, const Planning& planning) {
  constexpr std::size_t kMostTensors = 512;  // With more, a first search takes too long.
  if (!planning.recall_rough || network.inputs.size() > kMostTensors) return INFINITY;
  return planning.recall_rough(network, {}, {.objective = Objective::kFlops}).flops;
}

// A network on its way down the ranking. Each form gives no job if it does not apply, and throws
// Refused if it does not fit.
class Forms {
 public:
  using Job = std::optional<PreparedJob>;

  // What becomes of a form's refusal.
  enum class Refusal {
    kForgotten,  // The form was only a shortcut.
    kTold,       // If no later form fits either.
    kDecisive,   // Likewise, but TooLarge is told at once: a larger node would take this form.
  };
  struct Form {
    Job (Forms::*plan)();
    Refusal refusal;
  };

  Forms(Network network, LeafFile& leaf_file, Submission submission, const Planning& planning)
      : network_(std::move(network)),
        leaf_file_(leaf_file),
        submission_(std::move(submission)),
        planning_(planning) {}

  PreparedJob first_that_fits(std::span<const Form> ranking);

  Job in_sectors();
  Job as_given_if_tiny();
  Job split_with_rounding();
  Job split_exactly();  // It gives no job, but the later forms begin from its network.
  Job stable_real_form() { return real_form(RealKind::kStable); }
  Job as_it_is_or_mirrored();
  Job mirror_alone();
  Job leaky_real_form() { return real_form(RealKind::kLeaky); }

 private:
  Job as_it_is();
  bool may_mirror();
  Job with_mirror();
  const Submission& with_its_symmetry();
  std::optional<SplitNetwork> split(const SplitRules& rules);
  void adopt(SplitNetwork split);
  Seconds work_without_rounding(Seconds rounded_time) const;
  Job real_form(RealKind kind);

  Network network_;
  LeafFile& leaf_file_;
  const Submission submission_;
  const Planning& planning_;
  std::optional<Submission> symmetric_;  // With the symmetry of `network_`, once that was sought.
  bool may_split_ = true;
  bool has_split_terms_ = false;
  bool keeps_signs_ = false;  // It is a fermionic norm, whose signs are carried by axes.
  bool is_spent_ = false;     // A real form has replaced the leaves, so no other is left.
  std::optional<TemporaryFolder> scratch_;
  std::optional<LeafFile> split_file_;  // In there.
};

constexpr Forms::Form kRanking[] = {
    {&Forms::in_sectors, Forms::Refusal::kTold},  // Sectors need the fewest nodes.
    {&Forms::as_given_if_tiny, Forms::Refusal::kDecisive},
    {&Forms::split_with_rounding, Forms::Refusal::kForgotten},
    {&Forms::split_exactly, Forms::Refusal::kDecisive},
    {&Forms::stable_real_form, Forms::Refusal::kDecisive},
    {&Forms::as_it_is_or_mirrored, Forms::Refusal::kDecisive},
    {&Forms::mirror_alone, Forms::Refusal::kForgotten},
    {&Forms::leaky_real_form, Forms::Refusal::kDecisive},
};

PreparedJob Forms::first_that_fits(std::span<const Form> ranking) {
  std::exception_ptr told;
  for (const Form& form : ranking) {
    if (is_spent_) break;
    try {
      if (Job job = (this->*form.plan)()) {
        job->has_split_terms = has_split_terms_;
        return std::move(*job);
      }
    } catch (const Refused& refusal) {
      if (form.refusal == Refusal::kDecisive && dynamic_cast<const TooLarge*>(&refusal)) throw;
      if (!told && form.refusal != Refusal::kForgotten) told = std::current_exception();
    }
  }
  HARROW_CHECK(told != nullptr);
  std::rethrow_exception(told);
}

Forms::Job Forms::in_sectors() {
  const std::optional<Symmetry>& found = with_its_symmetry().plan.found_symmetry;
  if (!found) return std::nullopt;
  if (!beats_other_forms(*found, network_, submission_.plan)) {
    keeps_signs_ = !found->signs.origins.empty();
    may_split_ = !keeps_signs_;  // Those axes would all be split off again, for no gain.
    return std::nullopt;
  }
  Job job = as_it_is();
  if (job->plan.program.sector_phases.empty()) return std::nullopt;
  return job;
}

Forms::Job Forms::as_given_if_tiny() {
  if (keeps_signs_) return std::nullopt;
  const double flops = flops_if_quickly_known(network_, planning_);
  // split_if_cheaper() would find the same, but only after factoring every tensor.
  may_split_ = flops > kLeastFlopsToSplit;
  const bool is_tiny =
      flops <= kFlopsPerTensorToMirror * static_cast<double>(network_.inputs.size());
  return is_tiny && !submission_.plan.environments ? as_it_is() : std::nullopt;
}

Forms::Job Forms::split_with_rounding() {
  if (!may_split_) return std::nullopt;
  std::optional<SplitNetwork> found = split(split_rules(submission_));
  may_split_ = found && found->has_shifted_copies;
  if (!may_split_) {
    if (found) adopt(std::move(*found));  // It needs no checks of its own.
    return std::nullopt;
  }
  Plan plan = finish_plan(
      find_plan(found->network, submission_.plan, planning_),
      [&](const Plan& one) { return shifted_checks(one, submission_.accuracy); }, submission_,
      with_share_of_disks(planning_, kRoundedSplitShareOfDisk));
  found.reset();
  const Prediction predicted = plan.prediction;
  // The plan is kept encoded, which leaves nearly all the memory to the next search.
  const std::string encoded = encode_plan(std::exchange(plan, {}));
  if (work_without_rounding(predicted.time) < kLeastGainOfRoundedSplit * predicted.work)
    return std::nullopt;
  leaf_file_.replace_with(split_file_.value());
  return PreparedJob{decode_plan(encoded), PlanConstraints{.exact = true}};
}

// It only ranks two forms, so its search gets just the budget of a job of `rounded_time`. The
// budget is part of the plan cache's key, so it is rounded to a power of two.
Seconds Forms::work_without_rounding(Seconds rounded_time) const try {
  Submission briefly = submission_;
  const double deserved = order::kBudgetShare * planning_.share * rounded_time.count();
  briefly.plan.planning_seconds =
      briefly.plan.planning_seconds.value_or(std::exp2(std::ilogb(deserved)));
  LeafFile copy(scratch_.value().path() / "whole", leaf_file_.identity);
  duplicate_file(leaf_file_.path, copy.path);
  const Form* const exact = std::ranges::find(kRanking, &Forms::split_exactly, &Form::plan);
  return Forms(network_, copy, std::move(briefly), planning_)
      .first_that_fits({exact, std::end(kRanking)})
      .plan.prediction.work;
} catch (const Refused&) {
  return Seconds::max();
}

Forms::Job Forms::split_exactly() {
  if (auto found = may_split_ ? split({}) : std::nullopt) adopt(std::move(*found));
  scratch_.reset();
  return std::nullopt;
}

Forms::Job Forms::as_it_is() {
  Submission given = with_its_symmetry();
  if (!given.plan.found_symmetry) given.plan.symmetry = false;  // Or it is sought again.
  return PreparedJob{plan_as_given(network_, leaf_file_, given, planning_)};
}

// A norm's mirror spares up to half of the flops and bytes, but its kernels are slower and its
// sites must be absorbed whole. Only a layout tells which weighs more.
Forms::Job Forms::as_it_is_or_mirrored() {
  Job dense = as_it_is();
  const Prediction plain = dense->plan.prediction;
  if (plain.flops < kLeastFlopsToMirror || must_stay_as_given(submission_) ||
      submission_.accuracy.probe == true || !may_mirror()) {
    return dense;
  }
  const Assurance assurance = dense->plan.checks.assurance;
  const std::string encoded = encode_plan(std::exchange(dense, std::nullopt)->plan);
  try {
    if (Job mirrored = with_mirror()) {
      const Plan& plan = mirrored->plan;
      const double gain =
          std::sqrt(plain.work / plan.prediction.work * plain.flops / plan.prediction.flops);
      if (plan.checks.assurance == assurance && is_faster(plan.prediction, plain, planning_) &&
          gain > kLeastGainOfMirror) {
        return mirrored;
      }
    }
  } catch (const Refused&) {
    return PreparedJob{decode_plan(encoded)};  // It fits only as it is.
  }
  return PreparedJob{decode_plan(encoded)};
}

// It saves nearly as much memory as a leaky real form, and is as stable as the given network.
Forms::Job Forms::mirror_alone() {
  if (!may_mirror() || !seems_to_fit_in_leaky_form(network_, leaf_file_, submission_, planning_))
    return std::nullopt;
  return with_mirror();
}

// A symmetry that was found has brought its own mirror.
bool Forms::may_mirror() {
  const PlanRequest& request = submission_.plan;
  return request.symmetry != false && !request.environments &&
         !with_its_symmetry().plan.found_symmetry;
}

Forms::Job Forms::with_mirror() {
  Submission mirrored = submission_;
  mirrored.plan.found_symmetry = find_mirror_alone(network_, leaf_file_);
  if (!mirrored.plan.found_symmetry) return std::nullopt;
  mirrored.plan.symmetry = true;
  return PreparedJob{plan_as_given(network_, leaf_file_, mirrored, planning_)};
}

// A leaky one is the last resort, and is always checked.
Forms::Job Forms::real_form(RealKind kind) {
  if (submission_.constraints.wide) return std::nullopt;  // It would round the leaves.
  std::optional<RealNetwork> real =
      make_real_if_cheaper(network_, leaf_file_, with_its_symmetry(), planning_, kind);
  if (!real) return std::nullopt;
  is_spent_ = true;
  symmetric_.reset();
  network_.labels.clear();
  const std::string given = submission_.plan.environments ? encode(network_) : "";
  network_ = {};

  PlanRequest request = submission_.plan;
  request.found_symmetry.reset();  // It was that of the given network.
  request = with_symmetry(std::move(request), real->network, leaf_file_);
  request.path = std::move(real->path);
  if (request.environments) request.outer_products = find_outer_products(real->network, leaf_file_);
  Plan plan = find_plan(real->network, request, planning_);
  plan.complex_result = real->complex_result;
  plan.given_network = given;
  plan.network.labels = {"hermitian"};  // It tells the form from those of format 7.
  AccuracyGoal goal = submission_.accuracy;
  if (kind == RealKind::kLeaky && goal.verify == false) goal.verify.reset();
  const auto checks_for = [&](const Plan& one) { return choose_checks(one, leaf_file_, goal); };
  return PreparedJob{finish_plan(std::move(plan), checks_for, submission_, planning_)};
}

const Submission& Forms::with_its_symmetry() {
  if (symmetric_) return *symmetric_;
  Submission found = submission_;
  found.plan = with_symmetry(std::move(found.plan), network_, leaf_file_);
  return symmetric_.emplace(std::move(found));
}

std::optional<SplitNetwork> Forms::split(const SplitRules& rules) {
  split_file_ = LeafFile::fresh(scratch_.emplace(leaf_file_.path.parent_path()).path() / "split");
  return split_if_cheaper(network_, leaf_file_, *split_file_, submission_, rules,
                          planning_.memory.value_or(std::numeric_limits<Bytes>::max()),
                          planning_.stop);
}

void Forms::adopt(SplitNetwork split) {
  leaf_file_.replace_with(split_file_.value());
  network_ = std::move(split.network);
  has_split_terms_ |= !split.keeps_terms;
  symmetric_.reset();
}

PreparedJob plan_unproved(Network network, LeafFile& leaf_file, const Submission& submission,
                          const Planning& planning) {
  // An environment is a derivative by the tensor as it was given.
  if (!submission.plan.environments) absorb_bond_weights(network, leaf_file);
  network = with_diagonals_joined(std::move(network), leaf_file, submission);
  return Forms(std::move(network), leaf_file, submission, planning).first_that_fits(kRanking);
}

// The usual ranking of a norm, without the forms that cannot beat its proof.
class Rival {
 public:
  Rival(const ProvableNorm& norm, const Network& network, const LeafFile& given,
        const Submission& submission, const Planning& planning)
      : scratch_(given.path.parent_path()), leaves_(scratch_.path() / "rival", given.identity) {
    duplicate_file(given.path, leaves_.path);
    Planning choosy = planning;
    choosy.search = [&](const Network& form, const PlanRequest& request) {
      if (norm.may_lose_to(form)) return planning.search(form, request);
      has_skipped_forms_ = true;
      throw TooLarge("this form cannot beat the proof");  // Nor can the last resorts.
    };
    try {
      job_ = plan_unproved(network, leaves_, submission, choosy);
    } catch (const Refused&) {
      return;  // The proof may still fit.
    }
    work_to_beat_ = ProvableNorm::work_to_beat(job_->plan);
    encoded_ = encode_plan(std::exchange(job_->plan, {}));
  }

  Seconds work_to_beat() const { return work_to_beat_; }

  // Replaces `leaf_file`. It gives no job unless the whole ranking would have given the same.
  std::optional<PreparedJob> take(LeafFile& leaf_file) {
    if (!job_ || has_skipped_forms_) return std::nullopt;
    leaf_file.replace_with(leaves_);
    job_->plan = decode_plan(encoded_);
    return std::move(job_);
  }

 private:
  const TemporaryFolder scratch_;
  LeafFile leaves_;  // In there.
  std::optional<PreparedJob> job_;
  std::string encoded_;  // Its plan, which leaves the memory to the proof.
  Seconds work_to_beat_ = Seconds::max();
  bool has_skipped_forms_ = false;
};

}  // namespace

// A proof is sought before the ranking, since a joined diagonal would hide a bond's two ends.
PreparedJob plan_best_form(Network network, LeafFile& leaf_file, const Submission& submission,
                           const Planning& planning) {
  if (const auto norm = ProvableNorm::find(network, leaf_file, submission, planning)) {
    std::optional<Rival> rival;
    if (norm->has_rival()) rival.emplace(*norm, network, leaf_file, submission, planning);
    auto job = norm->plan(leaf_file, rival ? rival->work_to_beat() : Seconds::max());
    if (!job && rival) job = rival->take(leaf_file);
    if (job) return std::move(*job);
  }
  return plan_unproved(std::move(network), leaf_file, submission, planning);
}

}  // namespace harrow
