// Which builds can work together. See docs/formats/versions.md.
#pragma once

#include <cstdint>
#include <string>

#include "base/error.h"

namespace harrow {

// It is stored in the ledger and in each node's folder, so its own fields must never change.
struct Version {
  // One number for all that nodes store or send to each other.
  std::uint32_t format = 0;
  std::string release;  // "0.1.0". It is only shown.

  std::string text() const;  // "0.1.0 (format 1)"
};

Version own_version();

// The oldest format whose stored data this build opens.
inline constexpr std::uint32_t kOldestStoredFormat = 6;
// The oldest whose nodes can run in one cluster with this build's.
inline constexpr std::uint32_t kOldestPeerFormat = 9;

bool can_open(std::uint32_t format);

// The newest format that every node of this process's cluster is known to understand. It only
// rises. Whatever an older node would misread must not be used until this has reached its format.
std::uint32_t active_format();
void raise_active_format(std::uint32_t format);

// The ledger or a folder has a format that this build cannot open.
class Incompatible : public Refused {
 public:
  using Refused::Refused;
};

}  // namespace harrow
