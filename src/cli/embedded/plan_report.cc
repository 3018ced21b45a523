#include "cli/embedded/plan_report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/machine/machine.h"
#include "node/api/json_forms.h"
#include "plan/cost/resuming.h"
#include "plan/layout/placement.h"
#include "plan/memory_bound.h"
#include "plan/parts/count.h"
#include "schedule/job_shape.h"
#include "store/capture_store.h"
#include "wire/gang.h"

namespace harrow {
namespace {

struct Cause {
  const char* key = "";
  const char* meaning = "";
  Bytes bytes = 0;
};

MemoryBound reported_bound(const Plan& plan, Rank gang_size) {
  MemoryBound bound = bound_memory(plan.program, gang_size);
  bound.process += library_memory();
  return bound;
}

// They add up to the bound.
std::vector<Cause> causes_of(const MemoryBound& bound) {
  return {
      {"blocks", "blocks of the step's own tensors", bound.blocked.worked},
      {"waiting_blocks", "blocks of tensors that later steps use", bound.blocked.waiting},
      {"in_transit", "blocks being exchanged", bound.blocked.in_transit},
      {"replicated", "small tensors that every node has", bound.replicated},
      {"workspace", "workspace and tiles", bound.workspace},
      {"plan", "the plan", bound.plan},
      {"piece_records", "records of pieces", bound.piece_records},
      {"packing", "packed operands of matrix products", bound.packing},
      {"process", "the process, its other duties, and checkpoint buffers", bound.process},
      {"further_slices", "further slices, which other threads run meanwhile", bound.further_slices},
  };
}

std::vector<Cause> causes_beside(const Plan& plan, const ClusterProfile& profile) {
  const Bytes cap = profile.memory.value_or(0);
  const Bytes reserve = cap - std::min(cap, gang_allowance(cap) + library_memory());
  return {
      {"planning_reserve", "of the cap, held back for planning other jobs", reserve},
      {"kernel_sockets", "at most in the kernel's socket buffers, outside the cap",
       gang_socket_bytes(plan.gang_size, cap)},
  };
}

nlohmann::json causes_json(const std::vector<Cause>& causes) {
  nlohmann::json by_key;
  for (const Cause& cause : causes) by_key[cause.key] = cause.bytes;
  return by_key;
}

std::string causes_text(const std::vector<Cause>& causes) {
  std::string text;
  for (const Cause& cause : causes) {
    if (cause.bytes > 0) {
      text += fmt::format("{:>23}  {}\n", format_bytes(cause.bytes), cause.meaning);
    }
  }
  return text;
}

// Counted as a job's status counts them: the steps done when that operation ends.
std::uint64_t worst_step(const Plan& plan, const MemoryBound& bound) {
  return count_steps(plan.program, 0, bound.worst_operation + 1);
}

Bytes snapshots_on_disk(const Plan& plan, Rank gang_size) {
  return layout::place_on_disk(plan.program, {1, gang_size}).size;
}

Bytes disk_need(const Plan& plan, Rank gang_size) {
  return checkpoint_disk_need(divide_up(plan.prediction.checkpoint_bytes, gang_size)) +
         snapshots_on_disk(plan, gang_size);
}

// A job may run as a cheaper network of the same value: see prepare_job().
struct Form {
  std::string_view key = "given";
  std::string_view meaning;

  bool is_given() const { return meaning.empty(); }
};

Form form_of(const Plan& plan, const Network& given) {
  if (plan.norm_proof) return {"proved", "the error of this norm is proved, so the job runs once"};
  if (plan.complex_result != ComplexResult::kNone) {
    return {"real", "each ket is merged with its bra, so the job runs in real numbers"};
  }
  if (plan.network.inputs.size() != given.inputs.size()) {
    return {"split", "tensors of low rank are split in two"};
  }
  if (plan.network.sizes.size() != given.sizes.size()) {
    return {"joined", "indices on which a tensor is diagonal are joined into one"};
  }
  return {};
}

// Another form has other tensors, so its order would mean nothing to the user.
SsaPath path_over(const Network& given, const Plan& plan) {
  if (form_of(plan, given).is_given()) return plan.path;
  return rough_plan(given, {}, {.objective = Objective::kFlops}).path;
}

std::vector<std::string> sliced_labels(const Plan& plan, const Network& network) {
  std::vector<std::string> labels;
  if (!form_of(plan, network).is_given()) return labels;
  for (const Mode& mode : plan.program.sliced) {
    const std::string& label = network.labels[plan.program.origins[mode.id].index];
    if (std::ranges::count(labels, label) == 0) labels.push_back(label);
  }
  return labels;
}

std::string line(std::string_view topic, std::string_view figures) {
  return fmt::format("{:12} {}\n", fmt::format("{}:", topic), figures);
}

// As the status of its job would give it. The plan's own figure includes the wish to resume in
// time.
Rank fewest_nodes(const Plan& plan, const ClusterProfile& profile) {
  if (profile.embedded || !profile.memory) return plan.min_nodes;
  return shape_of(plan, {*profile.memory}).min_nodes;
}

std::string time_and_nodes_text(const Plan& plan, Rank fewest, Seconds planning_time) {
  const Bytes on_fewest = reported_bound(plan, fewest).total();
  const std::string wish =
      fewest < plan.min_nodes ? fmt::format(", and {} to resume in time", plan.min_nodes) : "";
  return line("time", fmt::format("{:.4g} s predicted, after {:.2g} s of planning",
                                  plan.prediction.time.count(), planning_time.count())) +
         line("nodes", fmt::format("{} for each slice; at least {}, with {} on each{}",
                                   plan.gang_size, fewest, format_bytes(on_fewest), wish));
}

std::string symmetry_text(const Plan& plan) {
  if (plan.program.sector_phases.empty()) return "";
  const Prediction& predicted = plan.prediction;
  return line(
      "symmetry",
      fmt::format(
          "{}{}; dense tensors would take {:.3g} times the flops, and be {:.3g} times as large",
          plan.program.charges.group.name(),
          plan.program.is_mirrored() ? " and the mirror of a norm" : "",
          predicted.dense_flops / predicted.flops,
          std::exp2(predicted.dense_width - predicted.width)));
}

std::string parts_text(const Program& program) {
  const parts::Count count = parts::count_parts(program);
  if (count.stretches == 0) return "";
  return line("parts",
              fmt::format("{} in {} of steps, to save memory", count.parts,
                          count.stretches == 1 ? "one stretch"
                                               : fmt::format("{} stretches", count.stretches)));
}

std::string work_text(const Plan& plan, const Network& network) {
  const Prediction& predicted = plan.prediction;
  const Form form = form_of(plan, network);
  std::string slices = std::to_string(plan.slices);
  if (plan.slices > 1) {
    slices +=
        fmt::format(", for {:.3g} times the flops", predicted.flops / predicted.unsliced_flops);
    if (form.is_given())
      slices += fmt::format(", over {}", fmt::join(sliced_labels(plan, network), " "));
  }
  return (form.is_given() ? "" : line("form", form.meaning)) + symmetry_text(plan) +
         line("tensors", fmt::format("{}; the largest in a slice has 2^{:.1f} elements, or {}",
                                     plan.network.inputs.size(), predicted.width,
                                     format_bytes(std::exp2(predicted.width) *
                                                  size_of(plan.program.element)))) +
         line("flops", fmt::format("{:.3g}", predicted.flops)) + line("slices", slices) +
         parts_text(plan.program) +
         line("traffic", fmt::format("{} in all, with {} exchanges in a slice",
                                     format_bytes(predicted.bytes_sent), predicted.exchanges));
}

std::string memory_text(const Plan& plan, const ClusterProfile& profile) {
  const MemoryBound bound = reported_bound(plan, plan.gang_size);
  std::string text =
      line("memory", fmt::format("at most {} on a node, at step {} of {}",
                                 format_bytes(bound.total()), worst_step(plan, bound),
                                 count_steps(plan.program, 0, plan.program.operations.size()))) +
      causes_text(causes_of(bound));
  const std::string beside = causes_text(causes_beside(plan, profile));
  return beside.empty() ? text : text + "  and besides\n" + beside;
}

std::string fit_text(const PlanReport& report) {
  if (!report.disks) return "give --disk to see whether that fits";
  return fmt::format("{} is free, so checkpoints {}",
                     format_bytes(report.disks->room_of_member(report.plan.min_nodes)),
                     report.plan.prediction.disk_warning.empty() ? "fit" : "do not fit");
}

std::string snapshots_text(const Plan& plan) {
  if (plan.program.environments.empty() || !plan.program.readings.empty() || plan.program.krylov)
    return "";
  return line("snapshots",
              fmt::format("{} on each member's disk; a new gang computes for up to {:.1f} s to get "
                          "back those that no checkpoint holds",
                          format_bytes(snapshots_on_disk(plan, plan.gang_size)),
                          plan.prediction.remake_time.count()));
}

std::string recovery_text(const PlanReport& report) {
  const Plan& plan = report.plan;
  const Prediction& predicted = plan.prediction;
  return line("checkpoint", fmt::format("at most {}, restored in {:.1f} s",
                                        format_bytes(predicted.checkpoint_bytes),
                                        predicted.restore_time.count())) +
         line("disk",
              fmt::format("{} on each member, or {} on the fewest nodes; {}",
                          format_bytes(disk_need(plan, plan.gang_size)),
                          format_bytes(disk_need(plan, plan.min_nodes)), fit_text(report))) +
         line("resuming",
              fmt::format("{:.0f} s after a failure, from the worst checkpoint on the fewest nodes",
                          predicted.resume_time.count()));
}

std::string rates_text(const ClusterProfile& profile) {
  return line(
      "assuming",
      fmt::format("{:.3g} GFlop/s a core, and a node's link at {:.3g} GB/s and disk at {:.3g} GB/s",
                  profile.rates.flops_per_core / 1e9, profile.rates.network_bytes_per_node / 1e9,
                  profile.rates.disk_bytes_per_node / 1e9));
}

std::optional<std::string> warning_of(const PlanReport& report) {
  if (std::string warning = report.plan.prediction.warning(); !warning.empty()) return warning;
  return resume_warning(report.plan.prediction.resume_time, report.plan.min_nodes);
}

}  // namespace

std::string PlanReport::text() const {
  const std::optional<std::string> warning = warning_of(*this);
  return time_and_nodes_text(plan, fewest_nodes(plan, profile), planning_time) +
         (warning ? line("warning", *warning) : "") + work_text(plan, network) +
         memory_text(plan, profile) + snapshots_text(plan) + recovery_text(*this) +
         rates_text(profile);
}

std::string PlanReport::json() const {
  const Prediction& predicted = plan.prediction;
  const MemoryBound bound = reported_bound(plan, plan.gang_size);
  const Rank fewest = fewest_nodes(plan, profile);
  const std::optional<std::string> warning = warning_of(*this);
  return to_text({{"form", form_of(plan, network).key},
                  {"symmetry", plan.program.sector_phases.empty()
                                   ? nlohmann::json()
                                   : nlohmann::json(plan.program.charges.group.name())},
                  {"ssa_path", path_over(network, plan)},
                  {"sliced_indices", sliced_labels(plan, network)},
                  {"slices", plan.slices},
                  {"flops", predicted.flops},
                  {"unsliced_flops", predicted.unsliced_flops},
                  {"width", predicted.width},
                  {"exchanges", predicted.exchanges},
                  {"bytes_sent", predicted.bytes_sent},
                  {"min_nodes", fewest},
                  {"gang_size", plan.gang_size},
                  {"peak_node_bytes", bound.total()},
                  {"min_nodes_peak_bytes", reported_bound(plan, fewest).total()},
                  {"worst_step", worst_step(plan, bound)},
                  {"memory_by_cause", causes_json(causes_of(bound))},
                  {"memory_besides", causes_json(causes_beside(plan, profile))},
                  {"checkpoint_bytes", predicted.checkpoint_bytes},
                  {"node_disk_bytes", disk_need(plan, plan.gang_size)},
                  {"checkpoints_fit",
                   disks ? nlohmann::json(predicted.disk_warning.empty()) : nlohmann::json()},
                  {"restore_seconds", predicted.restore_time.count()},
                  {"resume_seconds", predicted.resume_time.count()},
                  {"seconds", predicted.time.count()},
                  {"planning_seconds", planning_time.count()},
                  {"warning", warning ? nlohmann::json(*warning) : nlohmann::json()},
                  {"explanation", text()}});
}

}  // namespace harrow
