#include "node/survey/kernel_probe.h"

#include <cmath>

#include "base/error.h"
#include "node/survey/tunables.h"
#include "plan/cost/cost_model.h"
#include "tensor/loops.h"
#include "tensor/matrix_product.h"
#include "tensor/simd/product.h"

namespace harrow::survey {
namespace {

constexpr std::uint64_t kSiteElements = 256;

// A row of a lattice with bonds of 4: each site takes the first bond and one other.
RunShape lattice_row(std::uint64_t elements) {
  RunShape shape;
  std::uint32_t ids = 0;
  while (volume(shape.input) < elements) shape.input.push_back({ids++, 2});
  Modes& modes = shape.output = shape.input;
  for (std::size_t bond = 2; bond + 1 < modes.size(); bond += 2) {
    Modes summed, fresh;
    for (const std::size_t place : {std::size_t{0}, std::size_t{1}, bond, bond + 1}) {
      summed.push_back(modes[place]);
      fresh.push_back(modes[place] = {ids++, 2});
    }
    const Modes operand = followed_by(summed, fresh);
    shape.steps.push_back({operand, Layout::dense(operand).strides, summed});
  }
  return shape;
}

Part fill(std::span<std::byte> bytes) {
  Part part{bytes.data()};
  for (std::size_t i = 0; i < bytes.size() / sizeof(Complex); ++i) {
    part.as<Complex>()[i] = std::polar(1.0, 0.7 * i * i);
  }
  part.magnitude = normalize(ElementType::kComplex128, bytes);
  return part;
}

template <typename Work>
double median_seconds(Work work) {
  work();  // Loads libraries and touches buffers.
  std::vector<double> times;
  for (const auto start = Clock::now();
       times.size() < kLeastTimings || Clock::now() - start < kKernelTime;) {
    const auto began = Clock::now();
    work();
    times.push_back(Seconds(Clock::now() - began).count());
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

}  // namespace

Bytes KernelProbe::memory_need(Bytes block_bytes) {
  const RunCost cost = run_cost(lattice_row(block_bytes / sizeof(Complex)), 1);
  return kBlocks * block_bytes + cost.workspace_elements * sizeof(Complex) + kPackingBytesPerThread;
}

KernelProbe::KernelProbe(Bytes block_bytes, std::stop_token stop)
    : stop_(std::move(stop)),
      block_bytes_(block_bytes),
      side_(static_cast<std::uint64_t>(std::sqrt(block_bytes / sizeof(Complex)))),
      shape_(lattice_row(block_bytes / sizeof(Complex))),
      cost_(run_cost(shape_, 1)),
      run_(shape_, 1),
      pool_(kBlocks * block_bytes_ + cost_.workspace_elements * sizeof(Complex), 0),
      site_(kSiteElements),
      operands_(shape_.steps.size(), fill(std::as_writable_bytes(std::span(site_)))),
      magnitude_(fill(pool_.planned().first(block_bytes_)).magnitude) {
  for (std::size_t block = 1; block < kBlocks; ++block) {
    std::copy_n(pool_.planned().data(), block_bytes_, &pool_.planned()[block * block_bytes_]);
  }
}

Rates KernelProbe::measure() {
  const double product = kFlopsPerMultiplyAdd * weighted_multiply_adds({1, side_, side_, side_});
  const double copied = 2.0 * block_bytes_;
  Rates rates{.flops_per_core = product / median_seconds([&] { multiply_blocks(); }),
              .memory_bytes_per_core = copied / median_seconds([&] { copy_block(); })};
  run_time_ = Seconds(median_seconds([&] { run_block(); }));
  const double run = run_time_.count();
  const double moving = cost_.elements_moved * sizeof(Complex) / rates.memory_bytes_per_core;
  rates.run_flops_per_core =
      kFlopsPerMultiplyAdd * cost_.weighted_multiply_adds / std::max(run - moving, run / 2);
  return rates;
}

void KernelProbe::run_block() {
  const Part input = next_input();
  Part output = output_for(input);
  run_.execute({&input, 1}, operands_, {&output, 1},
               pool_.planned().subspan(kBlocks * block_bytes_), workers_);
}

Part KernelProbe::next_input() {
  if (stop_.stop_requested()) throw Unavailable("the survey was called off");
  return {&pool_.planned()[turn_++ % (kBlocks / 2) * block_bytes_], magnitude_};
}

Part KernelProbe::output_for(const Part& input) const {
  return {input.data + kBlocks / 2 * block_bytes_};
}

void KernelProbe::multiply_blocks() {
  const Part left = next_input();
  Part sum = output_for(left);
  add_product({1, side_, side_, side_}, left, next_input(), sum, workers_);
}

void KernelProbe::copy_block() {
  const Part input = next_input();
  std::copy_n(input.data, block_bytes_, output_for(input).data);
}

}  // namespace harrow::survey
