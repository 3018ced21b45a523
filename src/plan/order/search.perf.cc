// Searches for an order for one structure, and prints the finalists.
//
//   plan_search_perf STRUCTURE.json [objective=flops] [seconds=3] [threads=1] [seed=0]
//                    [nodes=32] [cores=32] [memory=64MiB] [max_width=30] [min_slices=1] [share=1]
//
// With whole=1 it runs make_plan() instead, and also prints how much memory that took. Only
// then does path=SSA_PATH.json count.
#include <fmt/format.h>

#include <cmath>
#include <ctime>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/file.h"
#include "plan/order/search.h"
#include "plan/order/simplify.h"

namespace harrow::order {
namespace {

struct Request {
  Network network;
  ClusterProfile profile;
  PlanOptions options;
  bool whole = false;
};

void set(Request& request, const std::string& key, const std::string& value) {
  if (key == "objective") {
    request.options.objective = value == "flops" ? Objective::kFlops : Objective::kTime;
  } else if (key == "seconds") {
    request.options.budget = Seconds(std::stod(value));
  } else if (key == "threads") {
    request.options.search_threads = std::stoul(value);
  } else if (key == "seed") {
    request.options.seed = std::stoull(value);
  } else if (key == "nodes") {
    request.profile.nodes = std::stoul(value);
  } else if (key == "cores") {
    request.profile.cores = std::stoul(value);
  } else if (key == "memory") {
    request.profile.memory = parse_bytes(value);
  } else if (key == "max_width") {
    request.options.max_width = std::stod(value);
  } else if (key == "min_slices") {
    request.options.min_slices = std::stoull(value);
  } else if (key == "path") {
    request.options.path = nlohmann::json::parse(read_file(value));
  } else if (key == "share") {
    request.options.share = std::stod(value);
  } else if (key == "whole") {
    request.whole = value == "1";
  } else {
    throw Refused("unknown setting {}", key);
  }
}

// In KiB, from a line of /proc/self/status.
long process_figure(const std::string& name) {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != name) continue;
  status >> word;
  return std::stol(word);
}

void report_plan(const Request& request) {
  std::ofstream("/proc/self/clear_refs") << "5";  // Forgets the peak that parsing reached.
  const long before = process_figure("VmRSS:");
  try {
    const Plan plan = make_plan(request.network, request.profile, request.options);
    const Prediction& prediction = plan.prediction;
    fmt::print("cost {:.3f} width {:.1f} slices {} min_nodes {} gang {} exchanges {} ",
               std::log10(prediction.flops / 8), prediction.width, plan.slices, plan.min_nodes,
               plan.gang_size, prediction.exchanges);
    fmt::print("sent {:.1f} GiB predicted {:.3f} s core_seconds {:.2f}\n",
               prediction.bytes_sent / GiB, prediction.time.count(), prediction.work.count());
  } catch (const Refused& refused) {
    fmt::print("refused: {}\n", refused.what());
  }
  fmt::print("resident memory grew by {} KiB, ", process_figure("VmHWM:") - before);
}

void report_search(const Request& request) {
  const Simplified simplified = simplify(Graph(request.network));
  const Scoring scoring(request.profile, request.options);
  const Scoring flops(request.profile, {.objective = Objective::kFlops});
  for (const Candidate& finalist :
       search_orders({simplified.core(), scoring, {}, request.options}, {}).finalists) {
    const Totals totals = Tree(simplified.core(), flops, finalist.path, finalist.slicing).totals();
    fmt::print("cost {:.3f} width {:.1f} peak {:.1f} slices {} estimate {:.3g} s start {}\n",
               std::log10(totals.work), totals.width, totals.peak_width, totals.slices,
               finalist.score.seconds, static_cast<int>(finalist.start));
  }
}

void run(const std::vector<std::string>& arguments) {
  Request request{parse_network(read_file(arguments.at(0)))};
  for (const std::string& setting : std::span(arguments).subspan(1)) {
    const std::size_t equals = setting.find('=');
    set(request, setting.substr(0, equals), setting.substr(equals + 1));
  }
  const Clock::time_point began = Clock::now();
  const std::clock_t cpu_before = std::clock();
  request.whole ? report_plan(request) : report_search(request);
  fmt::print("took {:.2f} s cpu {:.2f} s\n", Seconds(Clock::now() - began).count(),
             static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace harrow::order

int main(int argc, char** argv) try {
  harrow::order::run({argv + 1, argv + argc});
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
