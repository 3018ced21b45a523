// The grammar of the command line. Only this folder sees CLI11, which is slow to compile.
#pragma once

#include "cli/command.h"

namespace harrow {

// Runs the command that the arguments name. Throws Refused if they name none.
ExitCode run_command_line(int count, char** words);

}  // namespace harrow
