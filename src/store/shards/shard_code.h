// How a capture is cut into shards: Reed-Solomon with two parity shards, on ISA-L. No I/O.
//
// The capture is a sequence of *stripes*, each of one *cell* for every data shard; the last is
// padded with zeros. A shard holds one *record* for each stripe: a cell and its checksum. For
// example, with six data shards, shard 0 holds cells 0, 6, 12, ... of the capture, and shards 6 and
// 7 hold the parity of each stripe. Any six of the eight give the capture back. With one data
// shard, the code is three plain copies. See docs/formats/store.md.
#pragma once

#include "base/checksum.h"
#include "store/capture_store.h"

namespace harrow::store {

inline constexpr std::size_t kParityShards = 2;

struct ShardName {
  CheckpointId checkpoint;
  Rank rank = 0;
  std::size_t shard = 0;
  std::size_t shards = 0;
};

class ShardCode {
 public:
  // Throws Corrupt for an impossible number of shards.
  ShardCode(const CheckpointId& checkpoint, Rank rank, Bytes capture_size, std::size_t shards);

  Bytes capture_size() const { return capture_size_; }
  std::size_t shards() const { return shards_; }
  std::size_t data_shards() const { return shards_ - kParityShards; }
  Bytes cell_size() const { return cell_size_; }
  Bytes record_size() const { return cell_size_ + sizeof(Checksum); }
  Bytes stripe_size() const { return cell_size_ * data_shards(); }
  std::uint64_t stripes() const { return divide_up(capture_size_, stripe_size()); }
  Bytes shard_size() const { return stripes() * record_size(); }

  ShardName name(std::size_t shard) const { return {checkpoint_, rank_, shard, shards_}; }

  // It fits this cell of this shard of this capture, and no other place.
  Checksum checksum_of(std::size_t shard, std::uint64_t stripe,
                       std::span<const std::byte> cell) const;

  void make_parity(std::size_t shard, std::span<std::byte> stripe, std::span<std::byte> cell) const;

  // In each of these whole stripes, cell i came from shard `sources[i]`. Turns them into the data.
  void rebuild(const std::vector<std::size_t>& sources, std::span<std::byte> stripes) const;

 private:
  CheckpointId checkpoint_;
  Rank rank_;
  Bytes capture_size_;
  std::size_t shards_;
  Bytes cell_size_;
  std::uint64_t seed_;
  std::vector<std::uint8_t> matrix_;  // A row for each shard, a column for each data shard.
  std::vector<std::vector<std::uint8_t>> parity_tables_;  // One for each parity shard.
};

}  // namespace harrow::store
