#include "store/shards/shard_reader.h"

#include <cstring>

#include "store/tunables.h"

namespace harrow::store {

ShardReader::ShardReader(HttpClient& client, CheckpointId checkpoint,
                         std::vector<CapturePlacement> placements, const std::vector<Peer>& live,
                         Bytes window_size, std::stop_token stop)
    : client_(client),
      checkpoint_(std::move(checkpoint)),
      placements_(std::move(placements)),
      window_size_(window_size),
      stop_(std::move(stop)) {
  for (const Peer& peer : live) holders_.live.emplace(peer.id, peer.address);
}

void ShardReader::read(Rank rank, Bytes offset, std::span<std::byte> into) {
  const Bytes size = rank < placements_.size() ? placements_[rank].size : 0;
  if (offset > size || into.size() > size - offset) {
    throw Corrupt("capture {} has {} bytes, so not {} from byte {}", rank, size, into.size(),
                  offset);
  }
  while (!into.empty()) {
    Bytes count = read_from_window(rank, offset, into);
    if (count == 0) count = read_from_holders(rank, offset, into);
    offset += count;
    into = into.subspan(count);
  }
  last_read_end_ = {rank, offset};
}

Bytes ShardReader::read_from_window(Rank rank, Bytes offset, std::span<std::byte> into) const {
  if (rank != window_rank_ || offset < window_offset_ ||
      offset >= window_offset_ + window_.size()) {
    return 0;
  }
  const std::span<const std::byte> rest = window_.subspan(offset - window_offset_);
  const Bytes count = std::min(rest.size(), into.size());
  std::memcpy(into.data(), rest.data(), count);
  return count;
}

Bytes ShardReader::read_from_holders(Rank rank, Bytes offset, std::span<std::byte> into) {
  const CapturePlacement& placement = placements_[rank];
  const ShardCode code(checkpoint_, rank, placement.size, placement.holders.size());
  const Bytes stripe_size = code.stripe_size();
  const std::uint64_t first = offset / stripe_size;
  const std::uint64_t window_stripes = std::max<Bytes>(window_size_ / stripe_size, 1);

  if (offset % stripe_size == 0 && into.size() >= window_stripes * stripe_size) {
    const Bytes count = std::min<Bytes>(into.size(), kLargestFetch) / stripe_size * stripe_size;
    fetch_stripes(client_, holders_, {code, placement, first, into.first(count)}, stop_);
    return count;
  }

  const bool consecutive = last_read_end_ && last_read_end_->first == rank &&
                           last_read_end_->second <= offset &&
                           offset - last_read_end_->second <= window_size_;
  const std::uint64_t end =
      consecutive ? code.stripes() : divide_up(offset + into.size(), stripe_size);
  const Bytes count = std::min(end - first, window_stripes) * stripe_size;
  window_ = {};
  if (buffer_.size() < count) {
    buffer_.reserve(window_size_);
    buffer_.resize(count);
  }
  fetch_stripes(client_, holders_, {code, placement, first, std::span(buffer_).first(count)},
                stop_);
  window_ = std::span(buffer_).first(count);
  window_rank_ = rank;
  window_offset_ = first * stripe_size;
  return read_from_window(rank, offset, into);
}

}  // namespace harrow::store
