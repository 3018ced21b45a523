// Serves reads of any offset and size from fetches of whole stripes.
#pragma once

#include "store/shards/stripe_fetch.h"

namespace harrow::store {

class ShardReader : public CaptureReader {
 public:
  ShardReader(HttpClient& client, CheckpointId checkpoint, std::vector<CapturePlacement> placements,
              const std::vector<Peer>& live, Bytes window_size, std::stop_token stop);

  void read(Rank rank, Bytes offset, std::span<std::byte> into) override;

 private:
  // These return how much of `into` they filled.
  Bytes read_from_window(Rank rank, Bytes offset, std::span<std::byte> into) const;
  Bytes read_from_holders(Rank rank, Bytes offset, std::span<std::byte> into);

  HttpClient& client_;
  const CheckpointId checkpoint_;
  const std::vector<CapturePlacement> placements_;
  const Bytes window_size_;
  const std::stop_token stop_;
  Holders holders_;

  std::vector<std::byte> buffer_;
  std::span<std::byte> window_;  // The valid part of the buffer.
  Rank window_rank_ = 0;
  Bytes window_offset_ = 0;
  std::optional<std::pair<Rank, Bytes>> last_read_end_;
};

}  // namespace harrow::store
