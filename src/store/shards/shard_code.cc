#include "store/shards/shard_code.h"

#include <isa-l/erasure_code.h>

#include "base/codec.h"
#include "base/vector_state.h"

namespace harrow::store {
namespace {

// These three are part of the format.
constexpr std::uint32_t kFormatVersion = 1;
constexpr Bytes kLargestCell = 32 * KiB;
constexpr Bytes kCellGrain = 64;  // ISA-L's widest vector.

constexpr std::size_t kMostShards = 64;
// ISA-L expands each coefficient to at most this many bytes. How many depends on its version and on
// the processor, so a table cannot be cut into rows.
constexpr std::size_t kTableSize = 32;

struct SeedFields {
  std::uint32_t version;
  CheckpointId checkpoint;
  Rank rank;
  Bytes capture_size;
  std::size_t shards;
};

std::vector<std::uint8_t*> cells_of(std::span<std::byte> stripe, Bytes cell_size) {
  std::vector<std::uint8_t*> cells;
  for (Bytes offset = 0; offset < stripe.size(); offset += cell_size) {
    cells.push_back(reinterpret_cast<std::uint8_t*>(stripe.data() + offset));
  }
  return cells;
}

std::vector<std::uint8_t> tables_for(std::span<std::uint8_t> rows, std::size_t columns) {
  std::vector<std::uint8_t> tables(rows.size() * kTableSize);
  ec_init_tables(columns, rows.size() / columns, rows.data(), tables.data());
  return tables;
}

}  // namespace

ShardCode::ShardCode(const CheckpointId& checkpoint, Rank rank, Bytes capture_size,
                     std::size_t shards)
    : checkpoint_(checkpoint), rank_(rank), capture_size_(capture_size), shards_(shards) {
  if (shards <= kParityShards || shards > kMostShards) {
    throw Corrupt("a capture cannot have {} shards", shards);
  }
  const std::size_t k = data_shards();
  cell_size_ =
      std::clamp(round_up(divide_up(capture_size, k), kCellGrain), kCellGrain, kLargestCell);
  seed_ = checksum(
      bytes_of(encode(SeedFields{kFormatVersion, checkpoint, rank, capture_size, shards})));
  // The identity, then rows of 1 and of powers of 2, as in RAID 6: any k rows are independent.
  matrix_.resize(shards * k);
  gf_gen_rs_matrix(matrix_.data(), shards, k);
  for (std::size_t shard = k; shard < shards; ++shard) {
    parity_tables_.push_back(tables_for(std::span(matrix_).subspan(shard * k, k), k));
  }
}

Checksum ShardCode::checksum_of(std::size_t shard, std::uint64_t stripe,
                                std::span<const std::byte> cell) const {
  return checksum(cell, seed_ + stripe * shards_ + shard);
}

void ShardCode::make_parity(std::size_t shard, std::span<std::byte> stripe,
                            std::span<std::byte> cell) const {
  const std::size_t k = data_shards();
  auto* tables = const_cast<std::uint8_t*>(parity_tables_[shard - k].data());
  const VectorStateGuard guard;
  ec_encode_data(cell_size_, k, 1, tables, cells_of(stripe, cell_size_).data(),
                 cells_of(cell, cell_size_).data());
}

void ShardCode::rebuild(const std::vector<std::size_t>& sources,
                        std::span<std::byte> stripes) const {
  const std::size_t k = data_shards();
  std::vector<std::uint8_t> present, inverse(k * k), wanted;
  std::vector<std::size_t> missing;
  for (std::size_t i = 0; i < k; ++i) {
    present.insert(present.end(), &matrix_[sources[i] * k], &matrix_[sources[i] * k] + k);
    if (sources[i] != i) missing.push_back(i);
  }
  if (missing.empty()) return;
  HARROW_CHECK(gf_invert_matrix(present.data(), inverse.data(), k) == 0);
  for (const std::size_t i : missing) {
    wanted.insert(wanted.end(), &inverse[i * k], &inverse[i * k] + k);
  }

  std::vector<std::uint8_t> tables = tables_for(wanted, k);
  std::vector<std::byte> scratch(missing.size() * cell_size_);
  std::vector<std::uint8_t*> rebuilt = cells_of(scratch, cell_size_);
  for (; !stripes.empty(); stripes = stripes.subspan(stripe_size())) {
    std::vector<std::uint8_t*> cells = cells_of(stripes.first(stripe_size()), cell_size_);
    const VectorStateGuard guard;
    ec_encode_data(cell_size_, k, missing.size(), tables.data(), cells.data(), rebuilt.data());
    for (std::size_t row = 0; row < missing.size(); ++row) {
      std::memcpy(cells[missing[row]], rebuilt[row], cell_size_);
    }
  }
}

}  // namespace harrow::store
