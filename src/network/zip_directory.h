// libzip reads an archive's whole directory into memory, and has no limit of its own.
#pragma once

#include <functional>
#include <string_view>

#include "base/file.h"
#include "network/memory_budget.h"

namespace harrow {

// Pays for every directory that libzip would read on opening `archive`. Throws TooLarge.
void spend_on_directories(const File& archive, MemoryBudget& budget);

// Throws Refused unless libzip and numpy must read the same directory. Of several archives in one
// file numpy reads the last, and libzip whichever it likes best.
void require_one_archive(const File& archive);

// Throws Refused unless each entry of that one directory is listed under the name that libzip gives
// it. numpy cuts a name at a NUL byte, and heeds a second name in Unicode only from Python 3.12 on.
void require_plain_names(const File& archive,
                         const std::function<std::string_view(std::uint64_t)>& name_of);

}  // namespace harrow
