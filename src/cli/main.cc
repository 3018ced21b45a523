// The `harrow` command (docs/command-line.md).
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
