#include "base/random.h"

#include <fmt/ranges.h>
#include <sys/random.h>

#include <vector>

#include "base/error.h"

namespace harrow {

std::string random_hex(std::size_t bytes) {
  std::vector<unsigned char> random(bytes);
  HARROW_CHECK(::getentropy(random.data(), random.size()) == 0);
  return fmt::format("{:02x}", fmt::join(random, ""));
}

double random_fraction() {
  return static_cast<double>(random_word()) * 0x1p-64;
}

}  // namespace harrow
