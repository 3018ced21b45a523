// Names of the cluster's things. Each is its own type, so that one cannot pass for another.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <string>

namespace harrow {

template <typename Tag, typename Representation>
struct Id {
  Representation value{};

  auto operator<=>(const Id&) const = default;
};

// A node's name. It outlives the process: a restarted node has the same one.
using NodeId = Id<struct NodeTag, std::string>;

using JobId = Id<struct JobTag, std::string>;

// Orders the holders of a role. The ledger accepts writes only from the newest.
using Epoch = Id<struct EpochTag, std::uint64_t>;

// A member's place in its gang, from 0.
using Rank = std::uint32_t;

}  // namespace harrow

template <typename Tag, typename Representation>
struct fmt::formatter<harrow::Id<Tag, Representation>> : fmt::formatter<Representation> {
  auto format(const harrow::Id<Tag, Representation>& id, fmt::format_context& context) const {
    return fmt::formatter<Representation>::format(id.value, context);
  }
};
