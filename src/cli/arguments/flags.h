// What the subcommands are made of: kinds of flags, and groups of flags that several of them take.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/client/access.h"
#include "cli/command.h"
#include "cli/node_resources.h"
#include "prepare/submission.h"

namespace harrow {

// What the command line says goes first, so that a forgotten variable cannot turn a command on
// another cluster. That is why CLI11's own reading of variables, which precedes --config, is not
// used.
void complete_from_environment(ClusterAccess& access);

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
  const auto check = [](const std::string& text) {
    return std::atof(text.c_str()) > 0 ? "" : "must be above 0";
  };
  return flags.add_option(name, number, help)->check(check);
}

void add_format(CLI::App& flags, Format& format);
void add_output(CLI::App& flags, ResultOutput& output);
void add_network(CLI::App& flags, Path& network, const char* help);
void add_plan_request(CLI::App& flags, PlanRequest& request);
void add_verify(CLI::App& flags, AccuracyGoal& goal);
void add_whole_tensors(CLI::App& flags, Submission& submission);
void add_accuracy(CLI::App& flags, Submission& submission);
void add_access(CLI::App& flags, ClusterAccess& access);
void add_rates(CLI::App& flags, PinnedRates& pinned);

}  // namespace harrow
