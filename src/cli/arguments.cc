#include "cli/arguments.h"

#include <CLI/CLI.hpp>
#include <boost/algorithm/string.hpp>

#include "base/error.h"
#include "base/version.h"
#include "cli/certificates.h"
#include "cli/cluster_commands.h"
#include "cli/config_file.h"
#include "cli/doctor/doctor_command.h"
#include "cli/drain_command.h"
#include "cli/embedded_commands.h"
#include "cli/local_cluster.h"
#include "cli/node_command.h"
#include "cli/user_commands.h"
#include "node/machine.h"

namespace harrow {
namespace {

const CLI::Validator kPositive(
    [](const std::string& text) { return std::atof(text.c_str()) > 0 ? "" : "must be above 0"; },
    "");

// What the command line says goes first, so that a forgotten variable cannot turn a command on
// another cluster. That is why CLI11's own reading of variables, which precedes --config, is not
// used.
void complete_from_environment(ClusterAccess& access) {
  if (!access.folder.empty()) return;
  const auto variable = [](const char* name) -> std::string {
    const char* value = std::getenv(name);
    return value ? value : "";
  };
  access.folder = variable("HARROW_DIR");
  if (const std::string list = variable("HARROW_ADDRESS");
      access.addresses.empty() && !list.empty()) {
    boost::split(access.addresses, list, boost::is_any_of(","));
  }
  if (access.token_file.empty()) access.token_file = variable("HARROW_TOKEN_FILE");
  if (access.ca_file.empty()) access.ca_file = variable("HARROW_CA_FILE");
}

// One subcommand: the struct that its flags fill in, and the method that then runs.
template <typename Command>
std::pair<CLI::App&, Command&> add_command(CLI::App& app, const char* name, const char* summary,
                                           ExitCode& exit_code,
                                           ExitCode (Command::*run)() const = &Command::run) {
  auto command = std::make_shared<Command>();
  CLI::App* flags = app.add_subcommand(name, summary);
  flags->callback([command, run, &exit_code] {
    if constexpr (requires { command->access; }) complete_from_environment(command->access);
    exit_code = std::invoke(run, *command);
  });
  return {*flags, *command};
}

template <typename Size>
CLI::Option* add_size(CLI::App& flags, const char* name, Size& size, const char* help) {
  const auto set = [&size](const std::string& text) { size = parse_bytes(text); };
  return flags.add_option_function<std::string>(name, set, help)->type_name("SIZE");
}

template <typename Number>
CLI::Option* add_positive(CLI::App& flags, const char* name, Number& number, const char* help) {
  return flags.add_option(name, number, help)->check(kPositive);
}

void add_format(CLI::App& flags, Format& format) {
  flags.add_flag_callback(
      "--json", [&format] { format = Format::kJson; }, "Print JSON");
}

void add_output(CLI::App& flags, ResultOutput& output) {
  add_format(flags, output.format);
  flags.add_option("--out", output.npy_file, "Save the result's mantissa in this .npy file");
}

void add_network(CLI::App& flags, Path& network, const char* help) {
  flags.add_option("network", network, help)->required()->check(CLI::ExistingFile);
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
  flags.add_option("--planning-seconds", request.planning_seconds, "The planner's budget");
  flags.add_option("--seed", request.seed, "The planner's seed");
  flags.add_option_function<std::string>("--objective", set_objective, "What plans are ranked by")
      ->check(CLI::IsMember({"time", "flops"}));
}

void add_search(CLI::App& flags, SearchResources& search) {
  add_positive(flags, "--search-threads", search.threads, "Threads to plan with");
  add_size(flags, "--search-memory", search.memory, "Memory to plan in");
}

void add_accuracy(CLI::App& flags, Submission& submission) {
  flags.add_option("--tolerance", submission.tolerance, "The relative error that you accept");
  flags.add_flag("--verify", submission.verify, "Run twice, with other rounding, and compare");
  flags.add_flag("--whole-tensors", submission.whole_tensors, "Split no tensor of low rank");
}

void add_access(CLI::App& flags, ClusterAccess& access) {
  add_config_file(flags, {{"voters", "--address"},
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
  flags.add_option("--patience", access.patience_seconds, "Seconds to look for a node that serves");
}

void add_rates(CLI::App& flags, PinnedRates& pinned) {
  add_positive(flags, "--core-flops", pinned.core_flops, "Pin a core's zgemm, in flops a second");
  add_positive(flags, "--network-rate", pinned.network, "Pin a node's link, in bytes a second");
  add_positive(flags, "--disk-rate", pinned.disk, "Pin a node's disk, in bytes a second");
}

template <typename Command>
void add_node_resources(CLI::App& flags, Command& command) {
  add_rates(flags, command.pinned);
  add_size(flags, "--memory", command.memory, "A node's memory cap, such as 128MiB");
  add_size(flags, "--disk", command.disk, "A node's disk budget; by default what is free");
  add_positive(flags, "--threads", command.threads, "A node's compute threads");
  add_positive(flags, "--checkpoint-seconds", command.checkpoint_seconds,
               "The time between checkpoints; by default it follows from their cost");
  add_positive(flags, "--queue-limit", command.queue_limit,
               "Refuse jobs while this many are unfinished");
}

void add_run(CLI::App& app, ExitCode& exit_code) {
  auto [flags, run] = add_command<RunCommand>(app, "run", "Contract a network here", exit_code);
  run.threads = usable_cores();
  add_network(flags, run.network, "An .npz file");
  add_size(flags, "--memory", run.memory, "The memory cap; by default most of what is free");
  add_positive(flags, "--threads", run.threads, "Compute threads; by default one for each core");
  add_accuracy(flags, run.submission);
  add_plan_request(flags, run.submission.plan);
  add_search(flags, run.search);
  add_output(flags, run.output);
}

void add_plan(CLI::App& app, ExitCode& exit_code) {
  auto [flags, plan] = add_command<PlanCommand>(
      app, "plan", "Predict a network's cost, memory and time, without running it", exit_code);
  add_network(flags, plan.network, "An .npz file, or its JSON alone");
  add_positive(flags, "--nodes", plan.described.nodes, "Nodes in the cluster");
  add_size(flags, "--memory", plan.described.memory, "A node's memory cap; by default none");
  add_positive(flags, "--threads", plan.described.threads, "A node's compute threads");
  add_positive(flags, "--cores", plan.described.cores, "Cores in all, if nodes share them");
  add_rates(flags, plan.pinned);
  add_access(flags, plan.access);
  // A plan needs no cluster, so it asks one only when told to in so many words.
  for (const char* name : {"--dir", "--address", "--config"}) {
    flags.get_option(name)->envname("")->excludes("--nodes", "--memory", "--threads", "--cores");
  }
  flags.add_option("--picture", plan.picture,
                   "Draw the tree and memory over time in this SVG file");
  add_plan_request(flags, plan.request);
  add_search(flags, plan.search);
  add_format(flags, plan.format);
}

void add_limit(CLI::App& app, ExitCode& exit_code) {
  auto [flags, limit] = add_command<LimitCommand>(
      app, "limit", "Measure this machine's zgemm limit, summed over its cores", exit_code);
  limit.cores = usable_cores();
  add_positive(flags, "--seconds", limit.seconds, "How long to measure");
  add_positive(flags, "--cores", limit.cores, "How many cores; by default all");
  add_format(flags, limit.format);
}

void add_up(CLI::App& app, ExitCode& exit_code) {
  auto [flags, up] = add_command<UpCommand>(app, "up", "Start a cluster on this host", exit_code);
  flags.add_option("--dir", up.folder, "Its folder")->required()->envname("HARROW_DIR");
  flags
      .add_option("--nodes", up.nodes, "How many nodes; leave out to restart the folder's cluster")
      ->check(CLI::Range(1, 10000));
  add_node_resources(flags, up);
  add_positive(flags, "--cores", up.cores, "Cores that the nodes share; by default this host's");
  flags.add_flag("--no-bind", up.unbound, "Never give nodes cores of their own");
  flags.add_flag("--tls", up.tls, "Speak TLS, as a cluster across hosts must");
  add_positive(flags, "--parent", up.parent, "Take the cluster down when this process ends");
  add_format(flags, up.format);
}

void add_down(CLI::App& app, ExitCode& exit_code) {
  auto [flags, down] = add_command<DownCommand>(
      app, "down", "Stop a cluster on this host, and remove its jobs and results", exit_code);
  flags.add_option("--dir", down.folder, "Its folder")->required()->envname("HARROW_DIR");
  flags.add_flag("--keep-data", down.keep_data, "Only stop it, so that `up` can restart it");
  add_positive(flags, "--after", down.after, "First wait for this process to end");
}

void add_certificates(CLI::App& app, ExitCode& exit_code) {
  auto [flags, certificates] = add_command<CertificatesCommand>(
      app, "certificates", "Make the certificates and secrets of a cluster across hosts",
      exit_code);
  flags.add_option("dir", certificates.folder, "Their folder. What it holds is kept")->required();
}

void add_node_settings(CLI::App& flags, NodeCommand& node) {
  add_config_file(flags);
  node.id = node.address = node.host = host_name();
  node.cores = usable_cores();
  const auto check_id = [](const std::string& id) {
    const auto fits = [](unsigned char c) { return std::isalnum(c) || std::strchr("._-", c); };
    return !id.empty() && std::ranges::all_of(id, fits) ? "" : "may have letters, digits and ._-";
  };
  flags.add_option("--id", node.id, "Its name, for good; by default the machine's")
      ->check(check_id);
  flags.add_option("--address", node.address,
                   "HOST[:PORT], as others reach it; by default the machine's name");
  flags.add_option("--listen", node.listen, "IP[:PORT] to listen on, if that differs");
  flags.add_option("--voters", node.voters, "The first five nodes' addresses, the same everywhere")
      ->delimiter(',');
  flags.add_option("--contacts", node.contacts, "Other nodes, in case those five are all gone")
      ->delimiter(',');
  flags.add_flag("--rejoin", node.rejoin, "The cluster exists: never found a new one");
  flags.add_option("--data", node.data, "Its folder");
  add_node_resources(flags, node);
  flags.add_option("--host", node.host, "Nodes with the same host fail together");
  add_positive(flags, "--cores", node.cores, "Cores that the nodes of its host share");
  flags
      .add_option("--bind", node.bind, "The cores that it computes on, such as 4,5; by default any")
      ->delimiter(',');
  flags.add_option("--secret-file", node.secret_file, "Without TLS: holds the cluster's secret");
  flags.add_option("--admin-token-file", node.admin_token_file,
                   "Without TLS: holds the administrator's token");
  flags.add_option("--certificates", node.certificates, "The folder from `harrow certificates`")
      ->excludes("--secret-file", "--admin-token-file");
  flags.add_option("--alias", node.aliases, "Further names or addresses by which clients know it")
      ->delimiter(',');
  flags.add_option("--log", node.log, "Append the log to this file");
  flags.add_option("--pid-file", node.pid_file, "Write the process id to this file");
  const auto set_log_format = [&node](const std::string& name) {
    node.log_format = name == "json" ? LogFormat::kJson : LogFormat::kText;
  };
  flags.add_option_function<std::string>("--log-format", set_log_format, "By default text")
      ->check(CLI::IsMember({"text", "json"}));
}

void add_node(CLI::App& app, ExitCode& exit_code) {
  auto [flags, node] = add_command<NodeCommand>(app, "node", "Run one node", exit_code);
  add_node_settings(flags, node);
  for (const char* name : {"--voters", "--data", "--memory"}) {
    flags.get_option(name)->required();
  }
}

void add_doctor(CLI::App& app, ExitCode& exit_code) {
  auto [flags, doctor] = add_command<DoctorCommand>(
      app, "doctor", "Look for what would harm a node with these settings on this host", exit_code);
  add_node_settings(flags, doctor.node);
  flags.add_option("--dir", doctor.folder, "A local cluster's folder")->excludes("--config");
  add_format(flags, doctor.format);
}

void add_recover(CLI::App& app, ExitCode& exit_code) {
  auto [flags, recover] = add_command<RecoverCommand>(
      app, "recover", "Restart a ledger whose quorum is gone for good", exit_code);
  flags.footer(
      "The newest log that is found becomes the ledger. Jobs and progress that only the lost\n"
      "voters knew are lost. If those voters are merely cut off, you get two clusters.");
  add_config_file(flags, {{"voters", "--address"},
                          {"secret-file", "--secret-file"},
                          {"certificates", "--certificates"}});
  flags.add_option("--dir", recover.folder, "A local cluster's folder");
  flags.add_option("--address", recover.addresses, "Nodes to ask")->delimiter(',');
  flags.add_option("--secret-file", recover.secret_file, "Without TLS: holds the cluster's secret");
  flags.add_option("--certificates", recover.certificates, "The folder with ca.pem and the secret");
  flags.add_flag("--accept-the-risk", recover.accept_the_risk, "Go on; otherwise only report");
}

void add_drain(CLI::App& app, ExitCode& exit_code) {
  auto [flags, drain] = add_command<DrainCommand>(
      app, "drain", "Move all work and data off nodes, until they are safe to stop", exit_code);
  flags.add_option("nodes", drain.nodes, "Their ids");
  flags.add_option("--host", drain.host, "All the nodes of this host");
  flags.add_flag("--undo", drain.undo, "Put them back in service");
  flags.add_flag("--wait,!--no-wait", drain.wait, "Whether to wait until they are safe to stop");
  add_access(flags, drain.access);
  add_format(flags, drain.format);
}

void add_token(CLI::App& app, ExitCode& exit_code) {
  CLI::App& token = *app.add_subcommand("token", "Issue, revoke and list users' tokens");
  token.require_subcommand(1);
  const auto add = [&](const char* name, const char* summary, auto method) {
    const auto added = add_command<TokenCommand>(token, name, summary, exit_code, method);
    add_access(added.first, added.second.access);
    add_format(added.first, added.second.format);
    return added;
  };
  auto [issue_flags, issue] = add("issue", "Make a token, shown only now", &TokenCommand::issue);
  issue_flags.add_option("user", issue.user, "Whose it is")->required();
  issue_flags.add_option("--note", issue.note, "What it is for");
  issue_flags.add_option("--out", issue.file, "Save it in this new file, instead of printing it");
  auto [revoke_flags, revoke] =
      add("revoke", "End tokens; their jobs go on", &TokenCommand::revoke);
  revoke_flags.add_option("ids", revoke.ids, "Their ids, as listed");
  revoke_flags.add_option("--user", revoke.user, "All of this user's");
  auto [list_flags, list] = add("list", "List tokens by their ids", &TokenCommand::list);
  list_flags.add_option("--user", list.user, "Only this user's");
}

void add_quota(CLI::App& app, ExitCode& exit_code) {
  auto [flags, quota] = add_command<QuotaCommand>(app, "quota", "Show or set a quota", exit_code);
  flags.add_option("user", quota.user, "Whose")->required();
  add_size(flags, "--upload", quota.upload_bytes, "The largest submission");
  flags.add_option("--jobs", quota.jobs, "The most unfinished jobs")->check(CLI::NonNegativeNumber);
  add_access(flags, quota.access);
  add_format(flags, quota.format);
}

void add_submit(CLI::App& app, ExitCode& exit_code) {
  auto [flags, submit] = add_command<SubmitCommand>(app, "submit", "Submit a job", exit_code);
  add_network(flags, submit.network, "An .npz file");
  add_access(flags, submit.access);
  flags.add_option("--name", submit.submission.name, "A name for the job");
  flags.add_option("--owner", submit.submission.owner, "Its owner; for administrators");
  flags.add_option("--priority", submit.submission.priority,
                   "Higher runs sooner; above 0 for administrators");
  flags.add_option("--key", submit.key, "Submissions with the same key make one job");
  add_accuracy(flags, submit.submission);
  add_plan_request(flags, submit.submission.plan);
  flags.add_flag("--reuse-plan,!--plan-afresh", submit.submission.reuse_plan,
                 "Whether an earlier plan for this structure will do");
  flags.add_flag("--wait", submit.wait, "Wait for the result, and print it");
  add_output(flags, submit.output);
}

void add_job_commands(CLI::App& app, ExitCode& exit_code) {
  const auto add = [&](const char* name, const char* summary, auto method) {
    auto [flags, command] = add_command<JobCommand>(app, name, summary, exit_code, method);
    flags.add_option("job", command.job, "The job's id, or the name of your newest")->required();
    flags.add_option("--owner", command.owner, "Whose name it is; for administrators");
    add_access(flags, command.access);
    if (method == &JobCommand::result) return add_output(flags, command.output);
    if (method != &JobCommand::remove) add_format(flags, command.output.format);
  };
  add("status", "Show a job", &JobCommand::status);
  add("watch", "Follow a job until it ends", &JobCommand::watch);
  add("result", "Wait for a job's result, and print or save it", &JobCommand::result);
  add("cancel", "Cancel a job", &JobCommand::cancel);
  add("delete", "Cancel a job, and forget it and its result", &JobCommand::remove);
}

void add_lists(CLI::App& app, ExitCode& exit_code) {
  auto [job_flags, jobs] = add_command(app, "jobs", "List jobs", exit_code, &ListCommand::jobs);
  add_access(job_flags, jobs.access);
  job_flags.add_option("--owner", jobs.owner, "Only this owner's");
  job_flags.add_option("--name", jobs.name, "Only those with this name");
  job_flags.add_option("--state", jobs.state, "Only those in this state");
  add_format(job_flags, jobs.format);

  auto [node_flags, nodes] =
      add_command(app, "nodes", "List nodes", exit_code, &ListCommand::nodes);
  add_access(node_flags, nodes.access);
  add_format(node_flags, nodes.format);
}

}  // namespace

ExitCode run_command_line(int count, char** words) {
  CLI::App app("Harrow contracts tensor networks too large for one machine, exactly.", "harrow");
  app.set_version_flag("--version", "harrow " + own_version().text());
  app.require_subcommand(1);
  ExitCode exit_code = ExitCode::kSuccess;
  for (const auto add :
       {add_run, add_plan, add_limit, add_up, add_down, add_certificates, add_node, add_doctor,
        add_drain, add_recover, add_submit, add_job_commands, add_lists, add_token, add_quota}) {
    add(app, exit_code);
  }
  try {
    app.parse(count, words);
  } catch (const CLI::Success& help) {
    app.exit(help);
  } catch (const CLI::ParseError& error) {
    throw Refused("{}; --help lists what is understood", error.what());
  }
  return exit_code;
}

}  // namespace harrow
