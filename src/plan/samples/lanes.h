// Compiles a contraction tree for samples that share the kernels' lanes.
#pragma once

#include <optional>

#include "network/network.h"
#include "tensor/lanes/lane_program.h"

namespace harrow {

struct CompiledLanes {
  LaneProgram program;  // Its outputs are the value, and then any environments. All are levelled.
  // Of one run of one sample.
  double multiply_adds = 0;
  Seconds arithmetic_time{};
  Seconds other_time{};
  double roundings = 0;  // The most that any term of an output meets: see accuracy/bound.h.
  Bytes bytes = 0;       // That it takes to compile and to run.
};

// `environments` is as in Program. None if it would take more than `memory`.
std::optional<CompiledLanes> compile_lanes(const Network& network, const SsaPath& path,
                                           const std::vector<Indices>& environments, Bytes memory);

}  // namespace harrow
