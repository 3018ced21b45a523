#include "base/machine/machine.h"
#include "cli/arguments/config_file.h"
#include "cli/arguments/flags.h"
#include "cli/arguments/subcommands.h"
#include "cli/certificates.h"
#include "cli/client/backup_commands.h"
#include "cli/client/drain_command.h"
#include "cli/doctor/doctor_command.h"
#include "cli/local/local_cluster.h"
#include "cli/node_command.h"
#include "cli/recover_command.h"
#include "cli/slurm_rack.h"

namespace harrow {
namespace {

void add_node_resources(CLI::App& flags, NodeResources& resources) {
  add_rates(flags, resources.pinned);
  add_size(flags, "--memory", resources.memory, "A node's memory cap, such as 128MiB");
  add_size(flags, "--disk", resources.disk, "A node's disk budget; by default what is free");
  add_positive(flags, "--threads", resources.threads, "A node's compute threads");
  add_positive(flags, "--checkpoint-seconds", resources.checkpoint_seconds,
               "The time between checkpoints; by default it follows from their cost");
  add_positive(flags, "--queue-limit", resources.queue_limit,
               "Submissions wait while this many jobs are unfinished");
  flags
      .add_option(
          "--instant-flops", resources.instant_flops,
          "A job of up to this many is contracted by the node that receives it; by default 1e9")
      ->check(CLI::NonNegativeNumber)
      ->envname("HARROW_INSTANT_FLOPS");
  add_positive(flags, "--max-flops", resources.max_flops,
               "For trials: hold a node to this many flops a second for each thread")
      ->envname("HARROW_MAX_FLOPS");
  flags.add_flag("--tcp-only", resources.tcp_only,
                 "Nodes of one host talk as if they were apart, encryption included");
}

void add_up(CLI::App& app, ExitCode& exit_code) {
  auto [flags, up] = add_command<UpCommand>(app, "up", "Start a cluster on this host", exit_code);
  flags.add_option("--dir", up.folder, "Its folder")->required()->envname("HARROW_DIR");
  flags
      .add_option("--nodes", up.nodes, "How many nodes; leave out to restart the folder's cluster")
      ->check(CLI::Range(1, 10000));
  add_positive(flags, "--racks", up.racks,
               "Divide the nodes, in their order, into this many racks");
  add_node_resources(flags, up.resources);
  add_positive(flags, "--cores", up.cores, "Cores that the nodes share; by default this host's");
  flags.add_flag("--no-bind", up.unbound, "Never give nodes cores of their own");
  flags.add_flag("--tls", up.tls, "Speak only TLS, as a cluster across hosts must");
  flags
      .add_flag("--allow-http", up.allow_http,
                "Serve curl and browsers without TLS; unsafe if other users share the host")
      ->excludes("--tls", "--tcp-only");
  add_positive(flags, "--parent", up.parent, "Take the cluster down when this process ends");
  add_format(flags, up.format);
  for (CLI::Option* option : flags.get_options()) {
    option->each([&given = up.given_flags, option](auto) { given.insert(option->get_name()); });
  }
}

void add_down(CLI::App& app, ExitCode& exit_code) {
  auto [flags, down] = add_command<DownCommand>(app, "down",
                                                "Stop a cluster on this host, and remove it unless "
                                                "it has unfinished jobs or unfetched results",
                                                exit_code);
  flags.add_option("--dir", down.folder, "Its folder")->required()->envname("HARROW_DIR");
  CLI::Option* keep =
      flags.add_flag("--keep-data", down.keep_data, "Only stop it, so that `up` can restart it");
  flags.add_flag("--discard", down.discard, "Remove unfinished jobs and unfetched results too")
      ->excludes(keep);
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
  flags.add_flag("--closed", node.closed, "Clients get 503 until `harrow reopen`: restore first");
  flags.add_option("--data", node.data, "Its folder");
  add_node_resources(flags, node.resources);
  flags.add_option("--host", node.host, "Nodes with the same host fail together");
  node.rack = slurm_rack();
  flags.add_option("--rack", node.rack,
                   "Hosts in the same rack fail together; by default Slurm's switch");
  add_positive(flags, "--cores", node.cores, "Cores that the nodes of its host share");
  flags
      .add_option("--bind", node.bind, "The cores that it computes on, such as 4,5; by default any")
      ->delimiter(',');
  flags.add_option("--secret-file", node.secret_file, "Without TLS: holds the cluster's secret");
  flags.add_option("--admin-token-file", node.admin_token_file,
                   "Without TLS: holds the administrator's token");
  flags.add_flag("--https", node.https, "With those two files: curl and browsers must use TLS");
  flags.add_option("--certificates", node.certificates, "The folder from `harrow certificates`")
      ->excludes("--secret-file", "--admin-token-file");
  flags.add_option("--alias", node.aliases, "Further names or addresses by which clients know it")
      ->delimiter(',');
  flags
      .add_option("--grace-seconds", node.grace_seconds,
                  "After SIGTERM, the most time to save and hand over; by default as long as "
                  "saving takes, up to 600")
      ->check(CLI::Range(0.0, 86400.0));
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
  flags.get_option("--config")->each([&has_file = doctor.has_file](auto) { has_file = true; });
  flags.add_option("--dir", doctor.folder, "A local cluster's folder")->excludes("--config");
  add_format(flags, doctor.format);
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

void add_backup_commands(CLI::App& app, ExitCode& exit_code) {
  const auto add = [&](const char* name, const char* summary, auto run) {
    auto [flags, backup] = add_command<BackupCommand>(app, name, summary, exit_code, run);
    flags.add_option("folder", backup.folder, "The backup's folder, which every node must see")
        ->required();
    if (run == &BackupCommand::back_up) {
      flags
          .add_option("--save-seconds", backup.save_seconds,
                      "The most time for running jobs to save; by default 120")
          ->check(CLI::NonNegativeNumber);
      flags.add_flag("--close", backup.close,
                     "Make it the last: the cluster confirms no change that the backup lacks");
    }
    add_access(flags, backup.access);
    add_format(flags, backup.format);
  };
  add("backup", "Save all jobs, results, tokens and quotas, with fresh checkpoints, to a folder",
      &BackupCommand::back_up);
  add("restore", "Add a backup's jobs, results, tokens and quotas to a running cluster",
      &BackupCommand::restore);
  auto [flags, reopen] = add_command<BackupCommand>(
      app, "reopen", "Let a cluster take changes again after `backup --close`", exit_code,
      &BackupCommand::reopen);
  add_access(flags, reopen.access);
}

void add_recover(CLI::App& app, ExitCode& exit_code) {
  auto [flags, recover] = add_command<RecoverCommand>(
      app, "recover", "Restart a ledger whose quorum is gone for good", exit_code);
  flags.footer(
      "The newest log that is found becomes the ledger, or else an empty one. The jobs, results,\n"
      "tokens and quotas that it lacks come back from the disks of the nodes that are on.\n"
      "Progress may be lost. If the missing voters are merely cut off, you get two clusters.\n"
      "With under three voters' logs, or with a job's files missing, the ledger serves but is\n"
      "marked as salvaged, and the exit code is 1.");
  add_config_file(flags, {{"voters", "--address"},
                          {"contacts", "--address"},
                          {"data", "--node-folder"},
                          {"voters", "--node-voters"},
                          {"contacts", "--node-contacts"},
                          {"secret-file", "--secret-file"},
                          {"certificates", "--certificates"}});
  flags.add_option("--dir", recover.folder, "A local cluster's folder");
  flags.add_option("--address", recover.addresses, "Nodes to ask")->delimiter(',');
  flags.add_option("--hosts", recover.hosts_file, "A file of further nodes to ask, one a line");
  flags.add_option("--secret-file", recover.secret_file, "Without TLS: holds the cluster's secret");
  flags.add_option("--certificates", recover.certificates, "The folder with ca.pem and the secret");
  flags.add_flag("--accept-the-risk", recover.accept_the_risk, "Go on; otherwise only report");
  flags.add_flag("--accept-the-loss", recover.accept_the_loss, "Only clear the mark of a salvage");
  // Only for that file.
  flags.add_option("--node-folder", recover.node_folder)->group("");
  flags.add_option("--node-voters", recover.founders)->delimiter(',')->group("");
  flags.add_option("--node-contacts", recover.contacts)->delimiter(',')->group("");
}

}  // namespace

void add_operator_commands(CLI::App& app, ExitCode& exit_code) {
  add_up(app, exit_code);
  add_down(app, exit_code);
  add_certificates(app, exit_code);
  add_node(app, exit_code);
  add_doctor(app, exit_code);
  add_drain(app, exit_code);
  add_backup_commands(app, exit_code);
  add_recover(app, exit_code);
}

}  // namespace harrow
