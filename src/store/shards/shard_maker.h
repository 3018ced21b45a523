// Makes a capture's shards as they are sent, straight from its bytes. Each shard is independent of
// the others, so a slow holder delays only its own, and one can be sent again elsewhere.
#pragma once

#include "store/shards/shard_code.h"

namespace harrow::store {

// For one thread. Must outlive the sources that it gives out.
class ShardMaker {
 public:
  ShardMaker(const BodySource& capture, const ShardCode& code)
      : capture_(capture), code_(code), stripe_(code.stripe_size()) {}

  BodySource source(std::size_t shard);
  // Throws what reading the capture has thrown, if anything. No holder is to blame for that.
  void check() const;

 private:
  void make_record(std::size_t shard, std::uint64_t stripe, std::span<std::byte> record);
  void read_padded(Bytes offset, std::span<std::byte> into);

  const BodySource& capture_;
  const ShardCode& code_;
  std::vector<std::byte> stripe_;  // The last that parity was made of.
  std::optional<std::uint64_t> stripe_number_;
  std::exception_ptr failure_;
};

}  // namespace harrow::store
