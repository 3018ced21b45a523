// Addresses for tests that run beside each other.
#pragma once

#include <random>
#include <vector>

#include "wire/address.h"

namespace harrow {

// Each is one of eight million loopback addresses, so its ports can be fixed.
inline std::vector<Address> random_loopback_addresses(std::size_t count) {
  std::random_device random;
  const std::uint32_t first = random();
  std::vector<Address> addresses;
  for (std::size_t i = first; i < first + count; ++i) {
    addresses.push_back(
        {fmt::format("127.{}.{}.{}", 128 + i / 250 / 256 % 127, i / 250 % 256, 1 + i % 250), 7411});
  }
  return addresses;
}

}  // namespace harrow
