// The speed of the passes on one core, for the blocks of a real plan, from cold memory.
//
//   plan_replay_perf NETWORK.npz NODES MEMORY
//
// Phases are sampled by their cost. Their blocks and operands are filled with random numbers.
#include <fmt/format.h>

#include "base/file.h"
#include "base/pool.h"
#include "network/network_file.h"
#include "plan/geometry.h"
#include "plan/plan.h"
#include "tensor/run.h"

#include <random>

namespace harrow {
namespace {

constexpr std::size_t kSamples = 8, kRepeats = 15;
constexpr Bytes kColdBytes = 512 * MiB;

std::vector<RunShape> sample_runs(const Program& program) {
  std::vector<std::pair<double, const Phase*>> cost_up_to;
  double total = 0;
  for (const Operation& operation : program.operations) {
    const auto* const phase = std::get_if<Phase>(&operation.action);
    if (phase == nullptr) continue;
    const double blocks = static_cast<double>(volume(phase->block_modes)) / operation.period;
    total += blocks * run_cost(run_shape(program, *phase), 1).weighted_multiply_adds;
    cost_up_to.emplace_back(total, phase);
  }
  std::vector<RunShape> shapes;
  for (double next = total / kSamples / 2; const auto& [cost, phase] : cost_up_to) {
    for (; next < cost; next += total / kSamples) shapes.push_back(run_shape(program, *phase));
  }
  return shapes;
}

// Hands out random numbers that have not been touched for a long time.
class ColdMemory {
 public:
  ColdMemory() {
    std::mt19937_64 random(1);
    std::uniform_real_distribution<double> uniform(-1, 1);
    std::generate_n(reinterpret_cast<double*>(pool_.planned().data()), kColdBytes / sizeof(double),
                    [&] { return uniform(random); });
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

double flops_per_second(const RunShape& shape, ColdMemory& inputs, ColdMemory& outputs) {
  const Run run(shape, 1);
  const RunCost cost = run_cost(shape, 1);
  const Pool workspace(cost.workspace_elements * size_of(shape.element), 0);
  std::vector<Part> operands;
  for (const RunStep& step : shape.steps) {
    std::uint64_t reach = 1;
    for (std::size_t i = 0; i < step.operand.size(); ++i)
      reach += (step.operand[i].size - 1) * step.strides[i];
    operands.push_back(inputs.take(reach * size_of(shape.element)));
  }
  Workers workers(1);
  std::vector<Seconds> times;
  while (times.size() < kRepeats) {
    const std::vector<Part> input = inputs.take(shape.input, shape.input_part_modes, shape.element);
    std::vector<Part> output = outputs.take(shape.output, shape.output_part_modes, shape.element);
    const Clock::time_point start = Clock::now();
    run.execute(input, operands, output, workspace.planned(), workers);
    times.emplace_back(Clock::now() - start);
  }
  std::ranges::sort(times);
  return flops_per_multiply_add(shape.element) * cost.multiply_adds / times[kRepeats / 2].count();
}

void replay(std::span<char*> arguments) {
  const TemporaryFolder folder;
  const Network network = unpack_network(arguments[1], folder.path() / "leaves");
  const Plan plan = make_plan(
      network,
      {.nodes = static_cast<Rank>(std::stoul(arguments[2])), .memory = parse_bytes(arguments[3])},
      {});
  ColdMemory inputs, outputs;
  double seconds_per_flop = 0;
  for (const RunShape& shape : sample_runs(plan.program)) {
    const double rate = flops_per_second(shape, inputs, outputs);
    fmt::print("{:>3} steps on {:>10}: {:5.1f} GFlop/s\n", shape.steps.size(),
               format_bytes(volume(shape.input) * size_of(shape.element)), rate / 1e9);
    seconds_per_flop += 1 / rate / kSamples;
  }
  fmt::print("all: {:.1f} GFlop/s\n", 1e-9 / seconds_per_flop);
}

}  // namespace
}  // namespace harrow

int main(int count, char** arguments) {
  if (count != 4) {
    fmt::print(stderr, "usage: plan_replay_perf NETWORK.npz NODES MEMORY\n");
    return 2;
  }
  harrow::replay({arguments, 4});
}
