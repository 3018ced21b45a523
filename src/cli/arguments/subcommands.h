// The subcommands, in three groups. Each adds its own to `app`, and the one that runs sets
// `exit_code`. To add a command, write its struct beside its kin, and its flags in its group.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/command.h"

namespace harrow {

// Those that need no cluster.
void add_embedded_commands(CLI::App& app, ExitCode& exit_code);

// Those that start, examine, mend and stop nodes.
void add_operator_commands(CLI::App& app, ExitCode& exit_code);

// Those about jobs and users.
void add_client_commands(CLI::App& app, ExitCode& exit_code);

}  // namespace harrow
