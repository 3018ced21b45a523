// What a user sees while a command waits for a job: its progress, and what Ctrl-C has left.
#pragma once

#include <signal.h>

#include <string>
#include <string_view>

#include "cli/command.h"

namespace harrow {

// On a terminal, one line with a bar that is redrawn. Elsewhere, a new line for each change.
class ProgressLine {
 public:
  explicit ProgressLine(Format format);
  ProgressLine(const ProgressLine&) = delete;
  ~ProgressLine();

  void show(double fraction, const std::string& text);

 private:
  const bool redraws_;
  std::string shown_;
};

// While it lives, SIGINT prints `sentence` before it ends the process as usual. One at a time.
class InterruptionNote {
 public:
  explicit InterruptionNote(std::string_view sentence);
  InterruptionNote(const InterruptionNote&) = delete;
  ~InterruptionNote();

 private:
  struct sigaction before_ {};
};

}  // namespace harrow
