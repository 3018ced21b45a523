#include "cli/embedded/plan_picture.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "cli/embedded/chart.h"
#include "plan/anatomy.h"

namespace harrow {
namespace {

constexpr char kStem[] = "#1f5fa8", kBranch[] = "#b4c3d3", kWork[] = "#d9541e";
constexpr char kLimit[] = "#333333", kExchange[] = "#7a3fa0", kCheckpoint[] = "#2a9d4a";

// Room above the highest thing drawn, as a ratio.
constexpr double kHeadroom = 1.12;
// A cap that is this many times the bound would flatten the rest, and is left out.
constexpr double kFarCap = 4;
// A dot's area is its step's share of the work. All of it would have this radius, in pixels.
constexpr double kWholeWorkRadius = 22, kLeastRadius = 0.8;
constexpr double kThinnestStem = 0.7;

// A tensor lies at the step that makes it, and a leaf just before the step that uses it.
Chart draw_tree(const Plan& plan) {
  const std::vector<TreeTensor> tensors = tree_tensors(plan);
  const std::size_t leaves = plan.network.inputs.size();
  const auto place = [&](std::size_t tensor, std::size_t step) {
    return Point{tensor < leaves ? step : tensor - leaves + 1.0,
                 std::log2(tensors[tensor].elements)};
  };
  Chart chart("The tree of one slice", {"step", std::max<double>(plan.path.size(), 1)},
              {"log2 of a tensor's elements", kHeadroom * (plan.prediction.width + 1)});
  const double thickness = std::clamp(400.0 / leaves, 0.15, 1.0);
  for (const bool stems : {false, true}) {
    for (std::size_t step = 0; step < plan.path.size(); ++step) {
      auto [larger, smaller] = plan.path[step];
      if (tensors[larger].elements < tensors[smaller].elements) std::swap(larger, smaller);
      chart.line(place(stems ? larger : smaller, step), place(leaves + step, step),
                 stems ? kStem : kBranch,
                 stems ? std::max(2 * thickness, kThinnestStem) : thickness);
    }
  }
  double work = 0;
  for (const TreeTensor& tensor : tensors) work += tensor.multiply_adds;
  for (std::size_t tensor = leaves; tensor < tensors.size(); ++tensor) {
    const double radius = kWholeWorkRadius * std::sqrt(tensors[tensor].multiply_adds / work);
    if (radius >= kLeastRadius) chart.dot(place(tensor, 0), radius, kWork);
  }
  chart.key(kStem, "a step's larger operand");
  chart.key(kBranch, "its smaller operand");
  chart.key(kWork, "area: share of the flops");
  return chart;
}

struct Layer {
  const char* colour = "";
  const char* meaning = "";
};

// From the top down.
constexpr std::array<Layer, 5> kLayers{{{"#f2b84b", "blocks in transit"},
                                        {"#4a8bcf", "the step's blocks"},
                                        {"#9cc4ea", "waiting blocks"},
                                        {"#8d99a6", "replicated, workspace"},
                                        {"#cfd5db", "process and plan"}}};

double top_of(std::size_t layer, const MemoryBound& bound, const BlockedBytes& blocked) {
  const std::array<Bytes, kLayers.size()> bytes{blocked.in_transit, blocked.worked, blocked.waiting,
                                                bound.replicated + bound.workspace,
                                                bound.total() - bound.pool()};
  return std::accumulate(bytes.begin() + layer, bytes.end(), 0.0);
}

// Joins operations that are too short to see, keeping the fullest of them.
std::vector<Moment> visible_moments(const std::vector<Moment>& course) {
  const Seconds pixel = course.back().end / Chart::kWidth;
  std::vector<Moment> visible;
  Seconds began{};
  for (const Moment& moment : course) {
    if (visible.empty() || visible.back().end - began >= pixel) {
      began = visible.empty() ? Seconds() : visible.back().end;
      visible.push_back(moment);
      continue;
    }
    Moment& joint = visible.back();
    joint.end = moment.end;
    joint.exchange |= moment.exchange;
    joint.checkpoint |= moment.checkpoint;
    if (moment.blocked.total() > joint.blocked.total()) joint.blocked = moment.blocked;
  }
  return visible;
}

void draw_events(Chart& chart, const std::vector<Moment>& course, double top) {
  for (const Moment& moment : course) {
    const double x = moment.end.count();
    if (moment.exchange) chart.line({x, 0}, {x, 0.025 * top}, kExchange, 0.8);
    if (moment.checkpoint) chart.dot({x, 0.045 * top}, 2, kCheckpoint);
  }
  chart.key(kExchange, "data is sent");
  chart.key(kCheckpoint, "place for a checkpoint");
}

Chart draw_memory(const Plan& plan, const ClusterProfile& profile) {
  const MemoryBound bound = bound_memory(plan.program, plan.gang_size);
  const std::vector<Moment> course = visible_moments(course_of(plan, profile));
  const double duration = course.back().end.count();
  const bool cap_shown = profile.memory && *profile.memory < kFarCap * bound.total();
  const double highest = cap_shown ? *profile.memory : bound.total();
  const double unit = highest < 4 * GiB ? MiB : GiB;
  const double top = kHeadroom * highest / unit;

  Chart chart(fmt::format("Memory in use on the fullest node of a gang of {}", plan.gang_size),
              {"predicted seconds, in one slice", duration}, {unit == MiB ? "MiB" : "GiB", top});
  for (std::size_t layer = 0; layer < kLayers.size(); ++layer) {
    std::vector<Point> outline{{0, 0}};
    for (const Moment& moment : course) {
      const double y = top_of(layer, bound, moment.blocked) / unit;
      outline.push_back({outline.back().x, y});
      outline.push_back({moment.end.count(), y});
    }
    outline.push_back({duration, 0});
    chart.area(outline, kLayers[layer].colour);
    chart.key(kLayers[layer].colour, kLayers[layer].meaning);
  }
  const auto draw_limit = [&](const char* name, Bytes bytes, double label_at) {
    chart.line({0, bytes / unit}, {duration, bytes / unit}, kLimit, 1);
    chart.label({label_at, bytes / unit}, fmt::format("{}: {}", name, format_bytes(bytes)));
  };
  draw_limit("bound", bound.total(), 0);
  if (cap_shown) draw_limit("cap", *profile.memory, duration / 4);
  draw_events(chart, course, top);
  return chart;
}

}  // namespace

std::string draw_plan(const Plan& plan, const ClusterProfile& profile) {
  const std::string heading =
      fmt::format("{} tensors, {:.3g} flops in {}, {} sent: {:.4g} s predicted on {}",
                  plan.network.inputs.size(), plan.prediction.flops,
                  format_count(plan.slices, "slice"), format_bytes(plan.prediction.bytes_sent),
                  plan.prediction.time.count(), format_count(profile.nodes, "node"));
  return Chart::picture(heading, {draw_tree(plan), draw_memory(plan, profile)});
}

}  // namespace harrow
