#include "ledger/etcd/wal.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "base/vector_state.h"
#include "ledger/etcd/protobuf.h"
#include "ledger/tunables.h"

namespace harrow {
namespace {

// A frame is a word, the record, and padding to a whole word. The word holds the record's size in
// its low 56 bits and, if there is padding, 0x80 plus its size in the high byte.
constexpr Bytes kWord = 8;
constexpr int kSizeBits = 56;
constexpr Bytes kSector = 512;
constexpr Bytes kLargestRecord = kMaxTransactionBytes + MiB;

enum RecordField { kKindField = 1, kChecksumField = 2, kDataField = 3 };

std::uint64_t word_for(Bytes size) {
  const Bytes padding = round_up(size, kWord) - size;
  return size | (padding == 0 ? 0 : (0x80 | padding) << kSizeBits);
}

// The checksum covers only the data, so what surrounds that must be exactly as etcd writes it.
bool is_framed_as_usual(std::string_view encoded, const WalRecord& record, std::uint32_t checksum) {
  std::string head = protobuf::number_field(kKindField, record.kind) +
                     protobuf::number_field(kChecksumField, checksum);
  if (encoded == head) return true;
  head += protobuf::start_of_bytes_field(kDataField, record.data.size());
  return encoded.starts_with(head) && encoded.size() == head.size() + record.data.size();
}

}  // namespace

std::uint32_t etcd_checksum(std::string_view bytes, std::uint32_t before) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  const VectorStateGuard guard;
  return ~crc32_iscsi(data, bytes.size(), ~before);
}

std::vector<Path> files_in(const Path& folder, std::string_view extension) {
  std::vector<Path> paths;
  if (!std::filesystem::is_directory(folder)) return paths;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == extension) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

Wal::Wal(const Path& folder) : paths_(files_in(folder, ".wal")) {}

std::optional<WalRecord> Wal::next() {
  while (true) {
    if (auto record = next_in_file()) return record;
    if (files_opened_ == paths_.size()) return std::nullopt;
    file_ = File::open(paths_[files_opened_++]);
    file_size_ = file_->size();
    offset_ = 0;
  }
}

std::optional<WalRecord> Wal::next_in_file() {
  if (offset_ + kWord > file_size_) return std::nullopt;
  std::uint64_t word = 0;
  file_->read(offset_, std::as_writable_bytes(std::span(&word, 1)));
  if (word == 0) return std::nullopt;  // The rest of the file is reserved space.
  const Bytes size = word & ((1ULL << kSizeBits) - 1);
  if (size > kLargestRecord) throw Corrupt("a record in etcd's log claims {} bytes", size);
  const Bytes frame_end = offset_ + kWord + round_up(size, kWord);
  buffer_.resize(std::min(frame_end, file_size_) - offset_ - kWord);
  file_->read(offset_ + kWord, std::as_writable_bytes(std::span(buffer_)));
  if (word != word_for(size)) {
    throw Corrupt("{} has a damaged frame at byte {}", file_->path().string(), offset_);
  }
  try {
    const WalRecord record = check(std::string_view(buffer_).substr(0, size));
    offset_ = frame_end;
    return record;
  } catch (const Corrupt&) {
    if (files_opened_ == paths_.size() && is_torn(frame_end)) return std::nullopt;
    throw;
  }
}

WalRecord Wal::check(std::string_view encoded) {
  const protobuf::Message message = protobuf::parse(encoded);
  const WalRecord record{message.number[kKindField], message.bytes[kDataField]};
  // Each file begins with the checksum so far, and earlier files may have been deleted.
  if (record.kind == WalRecord::kChain && checksum_ == 0) {
    checksum_ = message.number[kChecksumField];
  }
  const std::uint32_t expected = etcd_checksum(record.data, checksum_);
  if (!is_framed_as_usual(encoded, record, expected)) {
    throw Corrupt("{} fails its checksum at byte {}", file_->path().string(), offset_);
  }
  checksum_ = expected;
  return record;
}

// Sectors reach the disk whole or not at all, and the reserved space is zeros.
bool Wal::is_torn(Bytes frame_end) const {
  if (frame_end > file_size_) return true;
  const Bytes start = offset_ + kWord;
  for (Bytes at = start; at < frame_end; at = round_up(at + 1, kSector)) {
    const auto part = std::string_view(buffer_).substr(at - start, kSector - at % kSector);
    if (part.find_first_not_of('\0') == std::string_view::npos) return true;
  }
  return false;
}

void Wal::append(const std::vector<WalRecord>& records) {
  HARROW_CHECK(!next() && file_);
  File::reopen(file_->path()).resize(offset_);
  std::ofstream out(file_->path(), std::ios::app | std::ios::binary);
  for (const WalRecord& record : records) {
    checksum_ = etcd_checksum(record.data, checksum_);
    std::string encoded = protobuf::number_field(kKindField, record.kind) +
                          protobuf::number_field(kChecksumField, checksum_) +
                          protobuf::bytes_field(kDataField, record.data);
    const Bytes padding = round_up(encoded.size(), kWord) - encoded.size();
    const std::uint64_t word = word_for(encoded.size());
    out << encoded.append(padding, '\0').insert(0, reinterpret_cast<const char*>(&word), kWord);
    file_size_ = offset_ += encoded.size();
  }
  if (!(out << std::flush)) throw Unavailable("{} cannot be written", file_->path().string());
  file_->sync();
}

}  // namespace harrow
