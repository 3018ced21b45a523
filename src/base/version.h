// Which builds can work together. See docs/formats/versions.md.
#pragma once

#include <cstdint>
#include <string>

#include "base/error.h"

namespace harrow {

// It is stored in the ledger and in each node's folder, so its own fields must never change.
struct Version {
  // One number for all that nodes store or send to each other. Builds that share it can be mixed.
  std::uint32_t format = 0;
  std::string release;  // "0.1.0". It is only shown.

  std::string text() const;  // "0.1.0 (format 1)"
};

Version own_version();

// The ledger or a folder belongs to a build of another format.
class Incompatible : public Refused {
 public:
  using Refused::Refused;
};

}  // namespace harrow
