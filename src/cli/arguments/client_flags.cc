#include "cli/arguments/flags.h"
#include "cli/arguments/subcommands.h"
#include "cli/client/job_commands.h"
#include "cli/client/user_commands.h"

namespace harrow {
namespace {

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
  flags.add_flag("--wait", submit.wait, "Wait for the result, and print it; --out implies this");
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

}  // namespace

void add_client_commands(CLI::App& app, ExitCode& exit_code) {
  add_submit(app, exit_code);
  add_job_commands(app, exit_code);
  add_lists(app, exit_code);
  add_token(app, exit_code);
  add_quota(app, exit_code);
}

}  // namespace harrow
