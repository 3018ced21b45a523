#include "cli/arguments/command_line.h"

#include "base/error.h"
#include "base/version.h"
#include "cli/arguments/subcommands.h"

namespace harrow {

ExitCode run_command_line(int count, char** words) {
  CLI::App app("Harrow contracts tensor networks too large for one machine, exactly.", "harrow");
  app.set_version_flag("--version", "harrow " + own_version().text());
  app.require_subcommand(1);
  ExitCode exit_code = ExitCode::kSuccess;
  add_embedded_commands(app, exit_code);
  add_operator_commands(app, exit_code);
  add_client_commands(app, exit_code);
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
