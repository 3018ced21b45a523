// The `harrow` command (docs/command-line.md). Each subcommand is a struct that its flags fill in:
//
//   arguments/  the flags of all of them
//   embedded/   run, plan and limit, which need no cluster
//   local/      up and down: a cluster on this host
//   client/     those that speak to a cluster's API
//   doctor/     doctor; node, recover and certificates are in this folder
#include "base/error.h"
#include "cli/arguments/command_line.h"
#include "node/machine.h"

namespace harrow {
namespace {

ExitCode run_and_report(int count, char** words) {
  try {
    prepare_process();
    return run_command_line(count, words);
  } catch (const Refused& error) {
    print_failure(error.what());
    return ExitCode::kRefused;
  } catch (const Unavailable& error) {
    print_failure(error.what());
    return ExitCode::kUnavailable;
  } catch (const std::exception& error) {
    print_failure(error.what());
    return ExitCode::kFailure;
  }
}

}  // namespace
}  // namespace harrow

int main(int count, char** words) {
  return static_cast<int>(harrow::run_and_report(count, words));
}
