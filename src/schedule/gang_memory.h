// The part of a node's cap that is set aside for its gang. What no gang is using may be lent, to
// plan a network too large for the rest. A gang that needs it recalls it, and waits.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>

#include "base/units.h"

namespace harrow {

// It has at most one gang and one borrower at a time.
class GangMemory {
 public:
  // The right to some of the memory, until it is dropped.
  using Hold = std::unique_ptr<GangMemory, void (*)(GangMemory*)>;

  explicit GangMemory(Bytes size) : size_(size) {}

  Bytes size() const { return size_; }

  // For the gang, at most all of it. Null if stopped first.
  Hold take(Bytes bytes, std::stop_token stop);
  // Lets the gang that holds it have this much, if that is more. False if stopped first.
  bool take_more(Bytes bytes, std::stop_token stop);

  struct Loan {
    Hold hold;
    Bytes bytes = 0;
  };
  // As much as is free, up to `most`. None if that is under `least`, or if something is lent
  // already. `recall` is stopped when a gang needs any of it.
  std::optional<Loan> borrow(Bytes least, Bytes most, std::stop_source recall);
  // Likewise, on top of that loan. Returns what it has added.
  Bytes borrow_more(Loan& loan, Bytes least, Bytes most);

  // Whether a gang has memory, or waits for it.
  bool has_gang();

 private:
  bool claim(std::unique_lock<std::mutex>& lock, Bytes bytes, const std::stop_token& stop);
  static void end_claim(GangMemory* memory);
  static void end_loan(GangMemory* memory);

  const Bytes size_;
  std::mutex mutex_;
  std::condition_variable_any freed_;
  std::optional<Bytes> claimed_;  // By the gang. It waits while that and the loan exceed the size.
  std::optional<Bytes> lent_;
  std::stop_source recall_{std::nostopstate};
};

}  // namespace harrow
