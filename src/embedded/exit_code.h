// How a command, or a call of the library, has ended: see docs/command-line.md.
#pragma once

namespace harrow {

enum class ExitCode { kSuccess = 0, kFailure = 1, kRefused = 2, kUnavailable = 3, kInexact = 4 };

}  // namespace harrow
