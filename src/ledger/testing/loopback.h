// Addresses for tests that run beside each other.
#pragma once

#include <random>

#include "wire/address.h"

namespace harrow {

// One of eight million loopback addresses, so its ports can be fixed.
inline Address random_loopback_address() {
  std::random_device random;
  return {fmt::format("127.{}.{}.{}", 128 + random() % 127, random() % 256, 1 + random() % 254),
          7411};
}

}  // namespace harrow
