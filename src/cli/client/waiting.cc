#include "cli/client/waiting.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <tuple>
#include <utility>

namespace harrow {
namespace {

constexpr int kBarCells = 16;
constexpr int kUsualColumns = 80;

std::string interruption_note;  // Changed only while its handler is not installed.

void print_note_and_end(int signal) {
  std::ignore = ::write(STDERR_FILENO, interruption_note.data(), interruption_note.size());
  ::raise(signal);
}

int terminal_columns() {
  winsize size{};
  return ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col
                                                                           : kUsualColumns;
}

}  // namespace

ProgressLine::ProgressLine(Format format)
    : redraws_(format == Format::kText && ::isatty(STDOUT_FILENO)) {}

ProgressLine::~ProgressLine() {
  if (redraws_ && !shown_.empty()) std::putchar('\n');
}

void ProgressLine::show(double fraction, const std::string& text) {
  if (std::exchange(shown_, text) == text) return;
  if (redraws_) {
    const std::string bar(static_cast<int>(std::clamp(fraction, 0.0, 1.0) * kBarCells), '#');
    const std::string line = fmt::format("[{:-<{}}] {}", bar, kBarCells, text);
    // A line that wraps cannot be redrawn.
    fmt::print("\r{}\033[K", line.substr(0, terminal_columns() - 1));
  } else {
    fmt::print("{}\n", text);
  }
  std::fflush(stdout);
}

InterruptionNote::InterruptionNote(std::string_view sentence) {
  ::sigaction(SIGINT, nullptr, &before_);
  if (before_.sa_handler == SIG_IGN) return;  // As in a script's background job.
  interruption_note = fmt::format("\nharrow: {}\n", sentence);
  struct sigaction action {};
  action.sa_handler = print_note_and_end;
  action.sa_flags = SA_RESETHAND;
  ::sigaction(SIGINT, &action, nullptr);
}

InterruptionNote::~InterruptionNote() {
  ::sigaction(SIGINT, &before_, nullptr);
}

}  // namespace harrow
