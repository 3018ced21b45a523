#include "plan/check/check_plan.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "base/hang_detection/tick.h"
#include "plan/check/krylov.h"
#include "plan/check/rules.h"
#include "plan/check/sweep.h"
#include "plan/geometry.h"
#include "plan/liveness.h"
#include "plan/memory_bound.h"
#include "tensor/correction/sampling.h"

namespace harrow {
namespace plan_check {
namespace {

constexpr unsigned kMostThreads = 4096;

void check_network(const Network& network) {
  require(!network.inputs.empty(), "there is no tensor");
  enum class Seen { kNo, kOnTensor, kInOutput };
  std::vector<Seen> seen(network.sizes.size(), Seen::kNo);
  for (const Indices& axes : network.inputs) {
    for (IndexId index : axes) {
      require(index < seen.size(), "a tensor has an unknown index");
      seen[index] = Seen::kOnTensor;
    }
  }
  require(std::ranges::count(seen, Seen::kNo) == 0, "an index is on no tensor");
  for (IndexId index : network.output) {
    require(index < seen.size() && seen[index] == Seen::kOnTensor,
            "an output index is unknown or repeated");
    seen[index] = Seen::kInOutput;
  }
}

void check_tree(const SsaPath& path, std::size_t leaves, bool is_sweep) {
  require(path.size() + 1 == leaves, "the path does not join all the tensors");
  std::vector<bool> used(leaves);
  for (const auto& [first, second] : path) {
    for (std::uint32_t tensor : {first, second}) {
      require(tensor < used.size() && (is_sweep || !used[tensor]),
              "the path uses a tensor that is not there");
      used[tensor] = true;
    }
    used.push_back(false);
  }
}

// An index's modes are the digits of a number that reaches its size, in order of falling stride.
void check_origins(const Network& network, const Program& program) {
  require(program.origins.size() == program.modes.size(), "modes and origins differ in number");
  std::vector<std::uint64_t> spans(network.sizes.size(), 1);
  for (std::size_t id = program.modes.size(); id-- > 0;) {
    const auto [index, stride] = program.origins[id];
    require(program.modes[id].id == id && program.modes[id].size >= 2, "a mode is malformed");
    require(index < spans.size() && stride == spans[index], "a mode has the wrong origin");
    require(static_cast<double>(stride) * program.modes[id].size <= kMostElements,
            "an index is too large");
    spans[index] *= program.modes[id].size;
  }
  for (IndexId index = 0; index < spans.size(); ++index) {
    require(network.sizes[index] <= spans[index] && spans[index] / 2 < network.sizes[index],
            "an index's modes do not match its size");
  }
}

void check_slices(const Plan& plan) {
  const Program& program = plan.program;
  check_modes(program, program.sliced);
  const auto is_open = [&](Mode mode) {
    return std::ranges::count(plan.network.output, program.origins[mode.id].index) > 0;
  };
  require(std::ranges::is_partitioned(program.sliced, is_open), "open sliced modes do not lead");
  require(program.krylov || plan.slices == volume(program.sliced), "the number of slices is wrong");
  require(1 <= plan.slices_per_range && plan.slices_per_range <= plan.slices,
          "a range's length is wrong");
  require(plan.slices > 1 || program.invariant_operations == 0,
          "one slice has invariant operations");
  require(program.invariant_operations < program.operations.size(), "a slice has no operations");
}

void check_sampling(const Plan& plan) {
  if (!plan.sampling) return;
  const auto& [indices, shape, output_axes, sorted] = plan.sampling->samples;
  require(indices.size() == shape.size() && indices.size() - output_axes.size() <= 1,
          "the samples' axes differ in number");
  double count = 1;
  for (std::size_t i = 0; i < indices.size(); count *= shape[i++]) {
    require(indices[i] < plan.network.sizes.size() && plan.network.sizes[indices[i]] == 1,
            "an index of the samples has not been taken out");
  }
  require(1 <= plan.sampling->per_range && plan.sampling->per_range <= count &&
              count * plan.slices <= kMostElements && plan.sampling->at_once >= 1,
          "the number of samples is wrong");
  require(plan.program.invariant_operations == 0 && plan.slices % plan.slices_per_range == 0,
          "samples would share values, or their ranges differ");
}

void check_values(const Program& program) {
  for (ValueId id = 0; id < program.values.size(); ++id) {
    const Value& value = program.values[id];
    const Modes all = followed_by(value.block_modes, value.modes);
    if (program.sector_phases.empty() || all.empty() || all.front().id < program.modes.size())
      check_modes(program, all);  // The others are packed: see sectors.h.
    require(shared_with(all, program.sliced).empty(), "a value has a sliced mode");
    require(value.piece_modes <= (value.blocked() ? value.modes.size() : 0),
            "a value has too many piece modes");
    require(value.keeping == Keeping::kSaved || (value.keeping <= Keeping::kOnDisk &&
                                                 value.blocked() && !program.environments.empty()),
            "a value that is no snapshot is not saved");
  }
}

// The product of the last sliced modes, as far back as the leaf has none of them.
std::uint64_t longest_period(const Program& program, const Indices& leaf) {
  std::uint64_t period = 1;
  for (Mode mode : program.sliced | std::views::reverse) {
    if (std::ranges::count(leaf, program.origins[mode.id].index) > 0) break;
    period *= mode.size;
  }
  return period;
}

// Since periods only fall, a phase's inputs last at least as long as its result.
void check_periods(const Network& network, const Program& program) {
  for (std::size_t i = 0; i < program.operations.size(); ++i) {
    const Operation& operation = program.operations[i];
    if (operation.period == 1 && i <= program.invariant_operations) continue;
    require(operation.period > 0 && i >= program.invariant_operations &&
                (i == program.invariant_operations ||
                 program.operations[i - 1].period % operation.period == 0),
            "a period does not divide the one before");
    require(operation.period == 1 || !makes_blocks(program, operation),
            "a blocked value has a period");
    if (const auto* load = std::get_if<Load>(&operation.action)) {
      require(longest_period(program, network.inputs[load->leaf]) % operation.period == 0,
              "a leaf changes within its period");
    }
  }
  require(program.operations.back().period == 1, "the result has a period");
}

void check_places(const Program& program) {
  require(
      program.replicated_elements <= kMostElements && program.workspace_elements <= kMostElements,
      "the pool is too large");
  require(program.workspace_elements >= needed_workspace(program), "the workspace is too small");

  const Lifetimes lifetimes(program);
  std::map<std::uint64_t, std::uint64_t> live;  // From begin to end.
  for (std::size_t number = 0; number < program.operations.size(); ++number) {
    const Operation& operation = program.operations[number];
    for (ValueId result : results_of(operation)) {
      const Value& value = program.values[result];
      if (value.blocked()) continue;
      const std::uint64_t end = value.offset + stored_elements(value);
      require(value.offset % kGrainElements == 0 && value.offset < end &&
                  end <= program.replicated_elements,
              "a replicated value lies outside its memory");
      const auto next = live.lower_bound(end);
      require(next == live.begin() || std::prev(next)->second <= value.offset,
              "live values overlap");
      live[value.offset] = end;
    }
    for (ValueId input : inputs_of(operation)) {
      if (!program.values[input].blocked() && !lifetimes.outlives(input, number)) {
        live.erase(program.values[input].offset);
      }
    }
  }
}

void check_environments(const Network& network, const Program& program) {
  if (program.environments.empty() || !program.readings.empty() || program.krylov) return;
  require(network.output.empty(), "a network with open indices has environments");
  require(std::ranges::equal(program.environments, network.inputs, std::ranges::is_permutation),
          "an environment is not shaped like its leaf");
  require(program.invariant_operations == 0 && program.operations.front().period == 1,
          "slices share work in a program for environments");
  require(program.slices_at_once == 1, "slices run side by side in a program for environments");
}

void check_prediction(const Prediction& prediction) {
  for (double figure :
       {prediction.flops, prediction.width, prediction.bytes_sent, prediction.slice_time.count(),
        prediction.work.count(), prediction.time.count(), prediction.restore_time.count(),
        prediction.remake_time.count()}) {
    require(std::isfinite(figure) && figure >= 0, "a predicted figure is not a number");
  }
}

}  // namespace

void check_modes(const Program& program, const Modes& modes) {
  hang_detection::tick();
  double elements = 1;
  for (auto mode = modes.begin(); mode != modes.end(); ++mode) {
    require(mode->id < program.modes.size() && *mode == program.modes[mode->id],
            "a mode is unknown");
    require(std::find(modes.begin(), mode, *mode) == mode, "a mode is repeated");
    elements *= mode->size;
    require(elements <= kMostElements, "a tensor is too large");
  }
}

// A plan that has a proof, or has had one, makes its first check only if that is needed.
void check_runs(const Checks& checks, ElementType element) {
  const auto count = [&](Rounding rounding) { return std::ranges::count(checks.runs, rounding); };
  const std::size_t shifted = count(Rounding::kShifted);
  const std::uint32_t first_runs = checks.assurance != Assurance::kMeasured ? 1 : shifted ? 3 : 2;
  require((checks.first_runs == first_runs || (checks.first_runs == 1 && first_runs == 2)) &&
              first_runs <= checks.runs.size(),
          "runs are missing");
  const bool probed = first_runs == 2 && checks.runs[1] == Rounding::kProbe;
  require(checks.runs[0] == (probed ? Rounding::kGauged : Rounding::kPlain),
          "the first run is not the answer's");
  require(!checks.turned || !is_real(element), "real leaves cannot be turned");
  require(
      shifted == 0 || (shifted % 2 == 0 && shifted <= 2 * kShiftedPairs &&
                       shifted + 1 + (checks.runs.back() == Rounding::kLoud) == checks.runs.size()),
      "the checks are shifted, but not all, or not in pairs");
  require(first_runs != 2 ||
              ((probed || is_perturbed(checks.runs[1])) && count(Rounding::kPerturbed) > 0),
          "no run measures the error");
  require(count(Rounding::kUpward) == count(Rounding::kDownward) && count(Rounding::kUpward) <= 1 &&
              (checks.assurance != Assurance::kBounded || count(Rounding::kUpward) == 1),
          "the runs that enclose an underflow are not one pair");
  require(checks.assurance <= Assurance::kBounded, "the assurance is unknown");
}

void check_wide(const Plan& plan) {
  const Checks& checks = plan.checks;
  const auto is_known = [](Rounding run) {
    return run == Rounding::kPlain || run == Rounding::kPerturbed || run == Rounding::kLoud;
  };
  require(std::ranges::all_of(checks.runs, is_known) && !checks.turned && !checks.audited &&
              !checks.narrow && !plan.norm_proof,
          "wide numbers have no such checks");
  require(plan.program.sector_phases.empty() && plan.program.readings.empty() &&
              !plan.program.krylov && plan.complex_result == ComplexResult::kNone &&
              (!plan.sampling || plan.sampling->lane_bytes == 0),
          "wide numbers have no such form");
}

void check_complex_result(const Plan& plan) {
  require(plan.given_network.empty() ==
              (plan.complex_result == ComplexResult::kNone || plan.program.environments.empty()),
          "a given network is kept only for the environments of a real form, and always for those");
  if (plan.complex_result == ComplexResult::kNone) return;
  const Network& network = plan.network;
  const bool ends_in_pair = !network.output.empty() && network.sizes[network.output.back()] == 2;
  require(is_real(network.element) &&
              (plan.complex_result == ComplexResult::kRealPart ||
               (plan.complex_result == ComplexResult::kBothParts && ends_in_pair)),
          "the network cannot give the parts of a complex result");
}

// That its figures are true cannot be seen without the leaves.
void check_certificate(const Plan& plan) {
  const Program& program = plan.program;
  require(plan.checks.audited && !plan.checks.narrow && plan.slices == 1 && !plan.sampling &&
              program.element == ElementType::kComplex128 && program.sector_phases.empty() &&
              program.readings.empty() && std::isfinite(plan.certificate->log2_unit) &&
              plan.certificate->pace >= 1,
          "the plan cannot have a certificate");
  const auto& certified = plan.certificate->phases;
  require(certified.contains(program.result), "the result is not certified");
  for (const Operation& operation : program.operations) {
    const auto* const phase = std::get_if<Phase>(&operation.action);
    require(phase || std::holds_alternative<Load>(operation.action),
            "a certified plan has more than loads and phases");
    const auto found = certified.find(result_of(operation));
    if (found == certified.end()) {
      require(!makes_blocks(program, operation) && worked_blocks(program, operation).empty(),
              "a certified plan has blocks in an operand");
      continue;
    }
    const std::vector<StepAllowance>& steps = found->second.steps;
    require(phase && steps.size() == steps_with_first_sum(*phase), "a certificate lacks a step");
    require(found->second.head_steps <= steps.size() &&
                (found->second.head_steps > 0 || certified.contains(phase->input)),
            "a certificate does not begin with its head");
    for (const auto& [log2_environment, noise, least_weight, rounding] : steps) {
      require(std::isfinite(log2_environment) && noise >= 0 && noise <= 1 &&
                  least_weight >= kLeastWeight && least_weight <= 1 && rounding >= 0,
              "a certificate has a wrong figure");
    }
  }
}

void check_norm_proof(const Plan& plan) {
  require(plan.checks.audited && plan.slices == 1 && !plan.sampling && !plan.certificate &&
              plan.program.sector_phases.empty() && plan.program.environments.empty(),
          "the plan cannot have a proof");
  const auto& gaps = plan.norm_proof->log2_gaps;
  for (const Operation& operation : plan.program.operations) {
    if (std::holds_alternative<Load>(operation.action)) continue;
    const auto* const phase = std::get_if<Phase>(&operation.action);
    const auto found = gaps.find(result_of(operation));
    require(found != gaps.end() && found->second.size() == (phase ? phase->steps.size() + 1 : 1),
            "a proof lacks a step");
  }
}

}  // namespace plan_check

void check_plan(const Plan& plan) {
  using namespace plan_check;
  const Program& program = plan.program;
  program.krylov ? check_network(with_own_indices_held(plan)) : check_network(plan.network);
  check_tree(plan.path, plan.network.inputs.size() + program.krylov.has_value(),
             !program.readings.empty());
  check_origins(plan.network, program);
  check_slices(plan);
  check_sampling(plan);
  check_values(program);
  require(program.element == plan.network.element &&
              (program.element == in_double(program.element) || is_wide(program.element)),
          "the elements are not the network's, or neither doubles nor wide");
  if (is_wide(program.element)) check_wide(plan);
  require(1 <= program.threads && program.threads <= kMostThreads,
          "the number of threads is wrong");
  require(1 <= program.slices_at_once && program.slices_at_once <= kMostThreads / program.threads,
          "the number of slices at once is wrong");
  require(std::max({program.cache_bytes, program.correction_bytes.shared,
                    program.correction_bytes.per_block}) <= kMostElements,
          "the caches are too large");
  require(1 <= plan.min_nodes && plan.min_nodes <= plan.gang_size, "the gang's size is wrong");
  check_prediction(plan.prediction);
  for (const Operation& operation : program.operations) {
    require(operation.seconds >= 0 && std::isfinite(operation.seconds), "a time is not a number");
  }
  check_runs(plan.checks, plan.program.element);
  check_environments(plan.network, program);
  check_complex_result(plan);
  check_operations(plan.network, program);
  if (!program.readings.empty()) check_sweep(plan);
  if (program.krylov) check_krylov(plan);
  check_periods(plan.network, program);
  check_places(program);
  if (plan.norm_proof) check_norm_proof(plan);
  if (plan.certificate) check_certificate(plan);
}

}  // namespace harrow
