#include "store/shards/shard_maker.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace harrow::store {

BodySource ShardMaker::source(std::size_t shard) {
  auto read = [this, shard, record = std::vector<std::byte>(code_.record_size()),
               held = code_.stripes()](Bytes offset, std::span<std::byte> into) mutable {
    while (!into.empty()) {
      const std::uint64_t stripe = offset / record.size();
      if (std::exchange(held, stripe) != stripe) make_record(shard, stripe, record);
      const Bytes within = offset % record.size();
      const Bytes count = std::min(into.size(), record.size() - within);
      std::memcpy(into.data(), &record[within], count);
      into = into.subspan(count);
      offset += count;
    }
  };
  return {code_.shard_size(), std::move(read)};
}

void ShardMaker::check() const {
  if (failure_) std::rethrow_exception(failure_);
}

void ShardMaker::make_record(std::size_t shard, std::uint64_t stripe, std::span<std::byte> record) {
  const std::span<std::byte> cell = record.first(code_.cell_size());
  if (shard < code_.data_shards()) {
    read_padded(stripe * code_.stripe_size() + shard * cell.size(), cell);
  } else {
    if (std::exchange(stripe_number_, {}) != stripe) {
      read_padded(stripe * code_.stripe_size(), stripe_);
    }
    stripe_number_ = stripe;
    code_.make_parity(shard, stripe_, cell);
  }
  const Checksum sum = code_.checksum_of(shard, stripe, cell);
  std::memcpy(&record[cell.size()], &sum, sizeof sum);
}

void ShardMaker::read_padded(Bytes offset, std::span<std::byte> into) {
  const Bytes left = code_.capture_size() - std::min(offset, code_.capture_size());
  const Bytes count = std::min<Bytes>(into.size(), left);
  try {
    if (count > 0) capture_.read(offset, into.first(count));
  } catch (...) {
    failure_ = std::current_exception();
    throw;
  }
  std::ranges::fill(into.subspan(count), std::byte{0});
}

}  // namespace harrow::store
