#include "network/memory_budget.h"

#include <algorithm>

#include "base/error.h"
#include "network/tunables.h"

namespace harrow {
namespace {

// The parser keeps all that it has read since a string or a number last began.
Bytes longest_token(std::string_view json) {
  Bytes longest = 0, length = 0;
  bool in_string = false;
  char previous = ' ';
  for (const char next : json) {
    const bool after_separator = std::string_view("[,: ").find(previous) != std::string_view::npos;
    const bool begins = next == '"' || (next >= '0' && next <= '9' && after_separator);
    length = begins && !in_string ? 1 : length + 1;
    longest = std::max(longest, length);
    const bool escaped = previous == '\\';
    if (next == '"' && !escaped) in_string = !in_string;
    previous = escaped ? '\0' : next;
  }
  return longest;
}

}  // namespace

void MemoryBudget::spend(std::uint64_t count, Bytes each, std::string_view subject) {
  if (count > left_ / each) {
    throw TooLarge("{} takes too much memory to read ({} so far); the limit is {}", subject,
                   format_bytes(static_cast<double>(count) * each + (limit_ - left_)),
                   format_bytes(limit_));
  }
  left_ -= count * each;
}

void MemoryBudget::spend_on_tokens(std::string_view json, std::string_view subject) {
  spend(longest_token(json), kBytesPerTokenByte, subject);
}

}  // namespace harrow
