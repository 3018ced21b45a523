// The array is halved until a box of it fits the first cache, always across the axis that reaches
// farthest in both layouts. So a box has whole cache lines of both, whatever the axes' sizes.
#include "execute/transpose.h"

#include <algorithm>
#include <span>

namespace harrow {
namespace {

using Axis = Transposition::Axis;

constexpr std::uint64_t kBoxElements = 1024, kTaskElements = 1 << 16;

// The target's fastest comes last. Neighbours in both layouts become one.
std::vector<Axis> simplified(std::vector<Axis> axes) {
  std::erase_if(axes, [](const Axis& axis) { return axis.size == 1; });
  std::ranges::sort(axes, std::greater(), &Axis::to_stride);
  std::vector<Axis> merged(2);  // The loops need two.
  for (const Axis& axis : axes) {
    Axis& last = merged.back();
    if (last.from_stride == axis.size * axis.from_stride &&
        last.to_stride == axis.size * axis.to_stride) {
      last = {last.size * axis.size, axis.from_stride, axis.to_stride};
    } else {
      merged.push_back(axis);
    }
  }
  return merged;
}

// Calls `visit` with the offsets of each box of at most `most` elements, while `axes` has its
// sizes.
void for_each_box(std::vector<Axis>& axes, std::uint64_t most, std::uint64_t from, std::uint64_t to,
                  const auto& visit) {
  std::uint64_t elements = 1;
  for (const Axis& axis : axes) elements *= axis.size;
  if (elements <= most) return visit(from, to);
  Axis& axis = *std::ranges::max_element(axes, {}, [](const Axis& one) {
    return (one.size - 1) * std::max<std::uint64_t>(std::min(one.from_stride, one.to_stride), 1);
  });
  const std::uint64_t size = axis.size, half = size / 2;
  axis.size = half;
  for_each_box(axes, most, from, to, visit);
  axis.size = size - half;
  for_each_box(axes, most, from + half * axis.from_stride, to + half * axis.to_stride, visit);
  axis.size = size;
}

template <std::uint64_t kFromParts, std::uint64_t kToParts>
void copy_box(std::span<const Axis> axes, const double* from, double* to) {
  const Axis outer = axes[0], inner = axes[1];
  for (std::uint64_t i = 0; i < outer.size; ++i) {
    const double* source = from + kFromParts * i * outer.from_stride;
    double* target = to + kToParts * i * outer.to_stride;
    if (axes.size() > 2) {
      copy_box<kFromParts, kToParts>(axes.subspan(1), source, target);
      continue;
    }
    for (std::uint64_t j = 0; j < inner.size; ++j) {
      for (std::uint64_t part = 0; part < kToParts; ++part) {
        target[kToParts * j * inner.to_stride + part] =
            part < kFromParts ? source[kFromParts * j * inner.from_stride + part] : 0;
      }
    }
  }
}

}  // namespace

void transpose(Transposition shape, const double* from, double* to, Workers& workers) {
  const auto copy = shape.from_parts == 1 ? (shape.to_parts == 1 ? copy_box<1, 1> : copy_box<1, 2>)
                                          : (shape.to_parts == 1 ? copy_box<2, 1> : copy_box<2, 2>);
  struct Task {
    std::vector<Axis> axes;
    std::uint64_t from, to;
  };
  std::vector<Task> tasks;
  std::vector<Axis> axes = simplified(std::move(shape.axes));
  for_each_box(axes, kTaskElements, 0, 0, [&](std::uint64_t source, std::uint64_t target) {
    tasks.push_back({axes, source, target});
  });
  workers.for_each(tasks.size(), [&](std::uint64_t number) {
    Task& task = tasks[number];
    for_each_box(task.axes, kBoxElements, task.from, task.to,
                 [&](std::uint64_t source, std::uint64_t target) {
                   copy(task.axes, from + shape.from_parts * source, to + shape.to_parts * target);
                 });
  });
}

}  // namespace harrow
