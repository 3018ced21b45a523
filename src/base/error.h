// The kinds of failure that callers tell apart. A message is one sentence that says what
// happened, with the figures, and what to do.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace harrow {

class Error : public std::runtime_error {
 public:
  template <typename... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// The user's input is malformed or can never run. Trying again will not help.
class Refused : public Error {
 public:
  using Error::Error;
};

// Reading the input would take more memory than the caller allowed.
class TooLarge : public Refused {
 public:
  using Refused::Refused;
};

// A peer, the ledger or a disk did not serve us. Trying again later or elsewhere may help.
class Unavailable : public Error {
 public:
  using Error::Error;
};

// Bytes from a disk or the wire failed their checksum or could not be decoded.
class Corrupt : public Error {
 public:
  using Error::Error;
};

// One of our own invariants does not hold.
class Bug : public Error {
 public:
  using Error::Error;
};

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace harrow

// Guards a result, so it stays on in release builds. Throws Bug, which ends the piece of work at
// hand and leaves the node running.
#define HARROW_CHECK(condition) \
  ((condition) ? void() : ::harrow::fail_check(#condition, __FILE__, __LINE__))
