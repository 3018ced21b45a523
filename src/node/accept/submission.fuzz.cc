// Any options and any structure, one line each, through the planner. They are refused, or give a
// plan that keeps every rule and fits its nodes.
#include "prepare/submission.h"

#include "base/fuzz/target.h"
#include "plan/memory_bound.h"
#include "schedule/job_shape.h"

namespace harrow::fuzz {
namespace {

constexpr ClusterProfile kCluster{.nodes = 8, .memory = 64 * MiB};

Plan plan_briefly(std::string_view options_line, std::string_view structure) {
  const Submission submission = parse_submission(options_line);
  const Network network = parse_network(structure);
  PlanOptions options = plan_options(submission.plan, network);
  options.budget = Seconds(0.001);
  options.search_memory = *kCluster.memory - gang_allowance(*kCluster.memory);
  return make_plan(network, kCluster, options);
}

}  // namespace

std::vector<std::string> seeds() {
  const std::string ring = R"({"inputs":[[0,1,4],[1,2,4],[2,3,4],[3,0,5,5]],"output":[0],)"
                           R"("size_dict":{"0":2,"1":67,"2":1200,"3":3000,"4":6,"5":1}})";
  const std::string chain = R"({"inputs":[[0,1],[1,2],[2,3]],"output":[0,3],)"
                            R"("size_dict":{"0":4096,"1":4096,"2":4096,"3":4096}})";
  std::vector<std::string> inputs;
  for (const std::string options :
       {R"({"name":"n","priority":-1,"tolerance":1e-9,"verify":true,"seed":5})",
        R"({"min_slices":64,"max_width":22,"objective":"flops"})",
        R"({"gang_size":8,"sliced_indices":[1,"0"]})"}) {
    for (const std::string& structure : {ring, chain}) inputs.push_back(options + '\n' + structure);
  }
  inputs.push_back(R"({"path":[[0,1],[2,3],[4,5]]})" + ('\n' + ring));
  return inputs;
}

bool run(std::string_view input) {
  const std::size_t end = std::min(input.find('\n'), input.size());
  try {
    const Plan plan =
        decode_plan(encode_plan(plan_briefly(input.substr(0, end), input.substr(end))));
    HARROW_CHECK(shape_of(plan).member_bytes <= *kCluster.memory);
    return true;
  } catch (const Refused&) {
    return false;
  }
}

}  // namespace harrow::fuzz
