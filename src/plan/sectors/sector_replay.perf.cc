// The speed of a plan in sectors on one core, for its real blocks and pieces, from cold memory.
//
//   plan_sector_replay_perf NETWORK.npz [SHARE]
//
// The plan is for that share of the night's cluster. Phases are sampled by their cost, and filled
// with random numbers. The figures are processor seconds for one run of the whole job.
#include <fmt/format.h>

#include <ctime>
#include <random>

#include "base/file.h"
#include "base/pool.h"
#include "network/network_file.h"
#include "plan/geometry.h"
#include "plan/plan.h"
#include "tensor/dither.h"
#include "tensor/sectors/sector_run.h"

namespace harrow {
namespace {

constexpr std::size_t kSamples = 12, kRepeats = 5;
constexpr Bytes kColdBytes = 256 * MiB;

double cost_of(const Program& program, const Phase& phase) {
  return program.sectors_of(phase.result)->cost.weighted_multiply_adds;
}

// Each with the number of blocks that it stands for.
std::vector<std::pair<const Phase*, double>> sample_phases(const Program& program) {
  std::vector<std::pair<const Phase*, double>> cost_up_to, samples;
  double total = 0;
  for (const Operation& operation : program.operations) {
    const auto* const phase = std::get_if<Phase>(&operation.action);
    if (!phase || !program.sectors_of(phase->result)) continue;
    total += volume(phase->block_modes) * cost_of(program, *phase);
    cost_up_to.emplace_back(phase, total);
  }
  for (double next = total / kSamples / 2; const auto& [phase, cost] : cost_up_to) {
    for (; next < cost; next += total / kSamples)
      samples.emplace_back(phase, total / kSamples / cost_of(program, *phase));
  }
  return samples;
}

// Hands out random numbers that have not been touched for a long time.
class ColdMemory {
 public:
  ColdMemory() {
    std::minstd_rand random(1);
    std::byte* const memory = pool_.planned().data();
    std::generate_n(reinterpret_cast<double*>(memory), MiB / sizeof(double),
                    [&] { return (random() % 2 ? 1 : -1) * (0x1p-8 + random() * 0x1p-31); });
    for (Bytes done = MiB; done < kColdBytes; done += MiB) std::copy_n(memory, MiB, memory + done);
  }

  Part take(Bytes bytes) {
    if (taken_ + bytes > kColdBytes) taken_ = 0;
    const Bytes start = std::exchange(taken_, taken_ + round_up(bytes, Pool::kGrain));
    return {pool_.planned().data() + start, {.largest = 1, .rms = 0.5}};
  }

  std::vector<Part> take(const Modes& modes, std::size_t part_modes, ElementType type) {
    std::uint64_t count = 1;
    for (const Mode mode : std::span(modes).first(part_modes)) count *= mode.size;
    std::vector<Part> parts(count);
    for (Part& part : parts) part = take(volume(modes) / count * size_of(type));
    return parts;
  }

 private:
  Pool pool_{kColdBytes, 0};
  Bytes taken_ = 0;
};

// The mean, after one call that warms the caches.
double seconds_of(const auto& work) {
  work(0);
  const std::clock_t start = std::clock();
  for (std::size_t repeat = 0; repeat < kRepeats; ++repeat) work(repeat);
  return 1.0 * (std::clock() - start) / CLOCKS_PER_SEC / kRepeats;
}

struct Times {
  double tables = 0, answer = 0, check = 0;
};

Times time_block(const Program& program, const Phase& phase, ColdMemory& inputs,
                 ColdMemory& outputs) {
  const SectorRunShape& shape = program.sectors_of(phase.result)->shape;
  const RunShape stored = run_shape(program, phase);
  const auto compile = [&](std::size_t) { return sector_run(program.charges, shape, stored, 1); };
  const SectorRun compiled = compile(0);
  const Pool workspace(compiled.needs.workspace_elements * size_of(stored.element), 0);
  std::vector<Part> operands;
  for (const Absorb& step : phase.steps) {
    operands.push_back(
        inputs.take(volume(program.values[step.operand].modes) * size_of(stored.element)));
  }
  Workers workers(1);
  const auto execute = [&](std::size_t repeat) {
    const auto input = inputs.take(stored.input, stored.input_part_modes, stored.element);
    auto output = outputs.take(stored.output, stored.output_part_modes, stored.element);
    compiled.run.execute(input, operands, output, workspace.planned(), workers, {},
                         (2 * repeat + 1) * volume(phase.block_modes) / (2 * kRepeats));
  };
  Times times{seconds_of(compile), seconds_of(execute)};
  const DitherScope checking({.role = Role::kDoubleCheck, .turned = !is_real(stored.element)});
  times.check = seconds_of(execute);
  return times;
}

void replay(const Path& npz, double share) {
  const TemporaryFolder folder;
  const LeafFile leaves(folder.path() / "leaves");
  const Network network = unpack_network(npz, leaves);
  PlanOptions options{.share = share, .insists_on_symmetry = true};
  options.symmetry = find_symmetry(network, leaves);
  if (!options.symmetry) options.symmetry = find_mirror_alone(network, leaves);
  const std::clock_t start = std::clock();
  const Plan plan = make_plan(network, {.nodes = 512, .memory = 64 * MiB, .cores = 32}, options);
  const double planning = 1.0 * (std::clock() - start) / CLOCKS_PER_SEC;
  ColdMemory inputs, outputs;
  Times all;
  for (const auto& [phase, blocks] : sample_phases(plan.program)) {
    const Times own = time_block(plan.program, *phase, inputs, outputs);
    all.tables += own.tables * blocks;
    all.answer += own.answer * blocks;
    all.check += own.check * blocks;
  }
  fmt::print(
      "{}: {:.0f} GFlop, {} sent, gang {}, predicted {:.2f}; planning {:.2f}, tables {:.2f} if for "
      "each block, "
      "answer {:.2f}, check {:.2f}\n",
      npz.stem().string(), plan.prediction.flops / 1e9, format_bytes(plan.prediction.bytes_sent),
      plan.gang_size, plan.prediction.work.count(), planning, all.tables, all.answer, all.check);
}

}  // namespace
}  // namespace harrow

int main(int count, char** arguments) {
  if (count < 2) {
    fmt::print(stderr, "usage: {} NETWORK.npz [SHARE]\n", arguments[0]);
    return 2;
  }
  harrow::replay(arguments[1], count > 2 ? std::stod(arguments[2]) : 1.0 / 16);
}
