#include "cli/arguments/flags.h"

#include <boost/algorithm/string.hpp>
#include <cmath>

#include "cli/arguments/config_file.h"

namespace harrow {

void complete_from_environment(ClusterAccess& access) {
  if (!access.folder.empty()) return;
  const auto variable = [](const char* name) -> std::string {
    const char* value = std::getenv(name);
    return value ? value : "";
  };
  access.folder = variable("HARROW_DIR");
  if (const std::string list = variable("HARROW_ADDRESS");
      access.addresses.empty() && !list.empty()) {
    boost::split(access.addresses, list, boost::is_any_of(", "));
    std::erase(access.addresses, "");
  }
  if (access.token_file.empty()) access.token_file = variable("HARROW_TOKEN_FILE");
  if (access.ca_file.empty()) access.ca_file = variable("HARROW_CA_FILE");
}

// JSON is for scripts, so turn it on there. It is off because people read text more easily. It has
// no gain to measure, and no journal entry.
void add_format(CLI::App& flags, Format& format) {
  flags.add_flag_callback(
      "--json", [&format] { format = Format::kJson; }, "Print JSON");
}

void add_output(CLI::App& flags, ResultOutput& output) {
  add_format(flags, output.format);
  flags.add_option(
      "--out", output.value_file,
      "Save the value in this .npy file; beyond a double's range, as records of mantissa and exp2");
  flags
      .add_option("--out-mantissa", output.mantissa_file,
                  "Save the value divided by 2^exp2 in this .npy file")
      ->excludes("--out");
  flags
      .add_option("--out-low-parts", output.low_parts_file,
                  "With --precision wide, save the mantissa's further digits in this .npy file")
      ->needs("--out-mantissa");
  flags.add_option("--out-environments,--out-samples,--out-readings", output.environments_file,
                   "Save all environments, samples' records or readings in this file");
}

void add_network(CLI::App& flags, Path& network, const char* help) {
  const auto is_seekable = [](const std::string& path) -> std::string {
    if (std::filesystem::is_regular_file(path)) return "";
    return path + " is a pipe or a device, and a network is read more than once; save it in a file";
  };
  flags.add_option("network", network, help)
      ->required()
      ->check(CLI::ExistingFile)
      ->check(is_seekable);
}

void add_plan_request(CLI::App& flags, PlanRequest& request) {
  const auto read_path = [&request](const Path& file) {
    request.path = parse_path(read_file(file));
  };
  const auto set_objective = [&request](const std::string& name) {
    request.objective = name == "time" ? Objective::kTime : Objective::kFlops;
  };
  flags.add_option_function<Path>("--path", read_path, "Follow the SSA path in this JSON file")
      ->check(CLI::ExistingFile);
  flags.add_option("--slice", request.sliced_indices, "Slice this index; may be repeated")
      ->allow_extra_args(false);
  add_positive(flags, "--min-slices", request.min_slices, "Make at least this many slices");
  flags.add_option("--max-width", request.max_width, "log2 of the largest tensor in a slice");
  add_positive(flags, "--gang-size", request.gang_size, "Give each slice this many nodes");
  flags.add_flag("--environments", request.environments,
                 "Also give the value's derivative by every tensor");
  flags.add_option_function<std::string>(
      "--readings",
      [&request](const std::string& text) { request.readings = parse_readings(text); },
      "Read a number at each of these stretches of tensors, such as [[3,5],[7,9]]");
  flags
      .add_option_function<std::string>(
          "--legend", [&request](const std::string& text) { request.legend = parse_legend(text); })
      ->group("");  // For the Python client.
  add_positive(flags, "--eigenvalues", request.eigenvalues,
               "The network is a row of a lattice: give so many of its largest eigenvalues");
  flags.add_option_function<std::string>(
      "--before",
      [&request](const std::string& text) { request.before = parse_labels("before", text); },
      R"(The labels that the row takes, such as ["a0","a1"])");
  flags.add_option_function<std::string>(
      "--after",
      [&request](const std::string& text) { request.after = parse_labels("after", text); },
      "The labels that it hands on, in the same order");
  flags.add_flag("--vectors", request.vectors, "Give the eigenvectors too");
  add_positive(flags, "--krylov-vectors", request.krylov_vectors,
               "How many vectors the search for eigenvalues holds");
  add_positive(flags, "--most-products", request.most_products,
               "How often it may multiply by the row");
  flags.add_flag_callback(
      "--symmetry", [&request] { request.symmetry = true; },
      "Use a symmetry of the values even if that seems slower");
  flags
      .add_flag_callback(
          "--no-symmetry", [&request] { request.symmetry = false; },
          "Look for no symmetry in the values")
      ->excludes("--symmetry");
  flags.add_option("--planning-seconds", request.planning_seconds, "The planner's budget");
  flags.add_option("--seed", request.seed, "The planner's seed");
  flags.add_option_function<std::string>("--objective", set_objective, "What plans are ranked by")
      ->check(CLI::IsMember({"time", "flops"}));
}

void add_whole_tensors(CLI::App& flags, Submission& submission) {
  flags.add_flag("--whole-tensors", submission.whole_tensors,
                 "Use no tensor's diagonal form or low rank, and merge no ket with its bra");
}

void add_verify(CLI::App& flags, AccuracyGoal& goal) {
  flags.add_flag_callback(
      "--probe", [&goal] { goal.probe = true; }, "Audit the answer, as well as checking it");
  flags
      .add_flag_callback(
          "--no-probe", [&goal] { goal.probe = false; },
          "Do not audit an answer that a second run checks")
      ->excludes("--probe");
  const auto set_precision = [&goal](const std::string& name) {
    goal.precision = name == "wide" ? Precision::kWide : Precision::kDouble;
  };
  flags
      .add_option_function<std::string>(
          "--precision", set_precision,
          "Stay in this arithmetic; by default a job goes wide if doubles lose their digits")
      ->check(CLI::IsMember({"double", "wide"}));
  flags.add_flag_callback(
      "--verify", [&goal] { goal.verify = true; }, "Always measure the error by a second run");
  flags
      .add_flag_callback(
          "--no-verify", [&goal] { goal.verify = false; },
          "Run once, and leave the result unchecked")
      ->excludes("--verify");
}

void add_accuracy(CLI::App& flags, Submission& submission) {
  AccuracyGoal& goal = submission.accuracy;
  flags.add_option("--tolerance", goal.tolerance, "The relative error that you accept");
  flags.add_option("--atol", goal.atol, "An absolute error that you accept too")
      ->check(CLI::NonNegativeNumber);
  flags.add_option("--atol-exp2", goal.atol_exp2, "Multiply --atol by this power of two");
  add_verify(flags, goal);
  add_whole_tensors(flags, submission);
}

void add_access(CLI::App& flags, ClusterAccess& access) {
  add_config_file(flags, {{"voters", "--address"},
                          {"contacts", "--address"},
                          {"data", "--node-folder"},
                          {"voters", "--node-voters"},
                          {"contacts", "--node-contacts"},
                          {"certificates", "--node-secret", "/cluster.secret"},
                          {"admin-token-file", "--token-file"},
                          {"certificates", "--token-file", "/admin.token"},
                          {"certificates", "--ca-file", "/ca.pem"}});
  flags.add_option("--dir", access.folder, "A local cluster's folder [$HARROW_DIR]");
  flags
      .add_option("--address", access.addresses,
                  "One or more nodes, as HOST:PORT,... [$HARROW_ADDRESS]")
      ->delimiter(',')
      ->allow_extra_args(false);
  flags.add_option("--token-file", access.token_file,
                   "The file that holds your token [$HARROW_TOKEN_FILE]");
  flags.add_option("--ca-file", access.ca_file,
                   "The cluster's ca.pem, if it speaks TLS [$HARROW_CA_FILE]");
  // Only for that file.
  flags.add_option("--node-folder", access.node_folder)->group("");
  flags.add_option("--node-voters", access.founders)->delimiter(',')->group("");
  flags.add_option("--node-contacts", access.contacts)->delimiter(',')->group("");
  flags.add_option("--node-secret", access.secret_file)->group("");
  flags.add_option("--patience", access.patience_seconds, "Seconds to look for a node that serves");
}

void add_rates(CLI::App& flags, PinnedRates& pinned) {
  const auto add_rate = [&](const char* name, auto& rate, const char* help) {
    add_positive(flags, name, rate, help)->check([](const std::string& text) {
      return std::isinf(std::atof(text.c_str())) ? "must be finite" : "";
    });
  };
  add_rate("--core-flops", pinned.core_flops, "Pin a core's zgemm, in flops a second");
  add_rate("--network-rate", pinned.network, "Pin a node's link, in bytes a second");
  add_rate("--disk-rate", pinned.disk, "Pin a node's disk, in bytes a second");
}

}  // namespace harrow
