// The `harrow` command (docs/command-line.md). Each subcommand is a struct that its flags fill in:
//
//   arguments/  the flags of all of them
//   embedded/   run, plan and limit, which need no cluster
//   local/      up and down: a cluster on this host
//   client/     those that speak to a cluster's API
//   doctor/     doctor; node, recover and certificates are in this folder
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <system_error>

#include "base/error.h"
#include "base/machine/machine.h"
#include "cli/arguments/command_line.h"

namespace harrow {
namespace {

// Whoever runs a command may delete the job as soon as that has succeeded. Some file systems report
// a full disk only when asked to sync.
void require_output_written() {
  struct stat output {};
  const bool is_file = ::fstat(STDOUT_FILENO, &output) == 0 && S_ISREG(output.st_mode);
  if (std::fflush(stdout) != 0 || std::ferror(stdout) ||
      (is_file && ::fsync(STDOUT_FILENO) != 0 && errno != EINVAL)) {
    throw Unavailable("the output could not be written: {}", std::strerror(errno));
  }
}

void report(const std::exception& error) {
  try {
    print_failure(error.what());
  } catch (const std::system_error&) {
    return;  // The standard error is full or closed. The exit code still tells.
  }
}

ExitCode run_and_report(int count, char** words) {
  try {
    prepare_process();
    const ExitCode code = run_command_line(count, words);
    require_output_written();
    return code;
  } catch (const Refused& error) {
    report(error);
    return ExitCode::kRefused;
  } catch (const Unavailable& error) {
    report(error);
    return ExitCode::kUnavailable;
  } catch (const std::exception& error) {
    report(error);
    return std::ferror(stdout) ? ExitCode::kUnavailable : ExitCode::kFailure;
  }
}

}  // namespace
}  // namespace harrow

int main(int count, char** words) {
  return static_cast<int>(harrow::run_and_report(count, words));
}
