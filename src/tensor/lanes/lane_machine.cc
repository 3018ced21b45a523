#include "tensor/lanes/lane_machine.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/hang_detection/tick.h"
#include "tensor/dither.h"
#include "tensor/simd/simd.h"

// Highway includes this file again for each instruction set. Rows need vectors of a known size.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "tensor/lanes/lane_machine.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#define HARROW_INLINE_LAMBDA __attribute__((always_inline))

HWY_BEFORE_NAMESPACE();
namespace harrow::HWY_NAMESPACE {
namespace {

#include "tensor/simd/vector.inc"

#include "tensor/lanes/lane_kernel.inc"

}  // namespace

std::uint32_t count_lanes() {
  return kNumbersIn<Row>;
}

void level_lanes(double* memory, LaneTensor leaf) {
  Row* rows = reinterpret_cast<Row*>(memory);
  Row largest{};
  for (std::uint32_t i = 0; i < leaf.rows; ++i) {
    largest = larger(largest, size_of_each(rows[leaf.start + i]));
  }
  set_head(rows, leaf, largest, Words{}, true);
}

void run_lanes(double* memory, const LaneProgram& program, const LaneTables* tables,
               double loudness, double* amplifications) {
  Row bits{};
  const Dither dither = thread_dither();
  const auto run_pass = is_real(program.element)
                            ? (dither.checks() ? run_pass_as<1, true> : run_pass_as<1, false>)
                            : (dither.checks() ? run_pass_as<2, true> : run_pass_as<2, false>);
  for (std::uint64_t number = 0; const LanePass& pass : program.passes) {
    const Row gain =
        run_pass(reinterpret_cast<Row*>(memory), pass, tables, dither.at(number++).seed, loudness);
    if (dither.checks()) {
      const Row exponent = Row((Words(gain) >> 52) | Words(broadcast(0x1p52))) - (0x1p52 + 1023);
      const Row excess = -exponent - kUsualBitsInLanes * pass.steps.size();
      bits += gain > 0 ? larger(excess, Row{}) : Row{};
    }
    tables += pass.steps.size();
    hang_detection::tick();
  }
  std::memcpy(amplifications, &bits, sizeof bits);
}

}  // namespace harrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace harrow {

HWY_EXPORT(count_lanes);
HWY_EXPORT(level_lanes);
HWY_EXPORT(run_lanes);

namespace {

std::size_t volume_of(const std::vector<LaneLoop>& loops) {
  std::size_t volume = 1;
  for (const LaneLoop& loop : loops) volume *= loop.size;
  return volume;
}

// Row-major. The vector must have the capacity.
std::span<const LaneOffsets> write_out(const std::vector<LaneLoop>& loops,
                                       std::vector<LaneOffsets>& offsets) {
  const std::size_t first = offsets.size();
  offsets.emplace_back();
  for (auto loop = loops.rbegin(); loop != loops.rend(); ++loop) {
    const std::size_t further = (offsets.size() - first) * (loop->size - 1);
    for (std::size_t i = 0; i < further; ++i) {
      offsets.push_back(offsets[first + i].plus(loop->stride));
    }
  }
  return std::span(offsets).subspan(first);
}

}  // namespace

LaneMachine::LaneMachine(const LaneProgram& program)
    : program_(program),
      lanes_(HWY_DYNAMIC_DISPATCH(count_lanes)()),
      memory_(round_up(Bytes{program.rows} * lanes_ * sizeof(double), Pool::kGrain), 0) {
  std::size_t entries = 0;
  for (const LanePass& pass : program.passes) {
    for (const LaneStep& step : pass.steps) {
      entries += volume_of(step.batch) + volume_of(step.rows) + volume_of(step.columns) +
                 volume_of(step.terms);
    }
  }
  offsets_.reserve(entries);
  for (const LanePass& pass : program.passes) {
    for (const LaneStep& step : pass.steps) {
      tables_.push_back({write_out(step.batch, offsets_), write_out(step.rows, offsets_),
                         write_out(step.columns, offsets_), write_out(step.terms, offsets_)});
    }
  }
  put_one();
}

void LaneMachine::put_one() {
  std::fill_n(row(program_.one.start), lanes_, 1.0);
  level(program_.one);
}

void LaneMachine::level(LaneTensor leaf) {
  HWY_DYNAMIC_DISPATCH(level_lanes)(row(0), leaf);
}

void LaneMachine::run(double loudness) {
  const auto run_all = HWY_DYNAMIC_DISPATCH(run_lanes);
  run_all(row(0), program_, tables_.data(), loudness, amplifications_.data());
}

bool LaneMachine::is_amplified(std::uint32_t lane) const {
  return amplifications_[lane] >= kSuspectSteepBits;
}

std::int64_t LaneMachine::get(LaneTensor output, std::uint32_t lane, std::span<double> into) const {
  for (std::uint32_t i = 0; i < output.rows; ++i) into[i] = row(output.start + i)[lane];
  std::int64_t exp2 = 0;
  std::memcpy(&exp2, row(output.start - 1) + lane, sizeof exp2);
  return exp2;
}

}  // namespace harrow
#endif
