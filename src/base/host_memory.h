// Memory that all of one user's processes on a host share, for hints that need no lock.
#pragma once

#include <cstddef>
#include <string_view>

namespace harrow {

// Zeros at first, and mapped until the process ends. Null if the system gives none.
void* map_host_memory(std::string_view name, std::size_t size);

}  // namespace harrow
