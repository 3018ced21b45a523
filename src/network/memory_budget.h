// The memory that reading one upload may take. Whatever grows with the input is paid for first, at
// its worst case, so that hostile input is refused before a node has exceeded its cap.
#pragma once

#include <string_view>

#include "base/units.h"

namespace harrow {

class MemoryBudget {
 public:
  explicit MemoryBudget(Bytes limit = UINT64_MAX) : limit_(limit), left_(limit) {}

  // For `count` things of `each` bytes. Throws TooLarge, naming the `subject`.
  void spend(std::uint64_t count, Bytes each, std::string_view subject);

  // For what the JSON parser itself may hold while it reads `json`.
  void spend_on_tokens(std::string_view json, std::string_view subject);

 private:
  const Bytes limit_;
  Bytes left_;
};

}  // namespace harrow
