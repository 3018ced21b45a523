#include "base/codec.h"

namespace harrow {
namespace codec {

void Writer::write_varint(std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<char>(value | 0x80));
  bytes_.push_back(static_cast<char>(value));
}

void Writer::append(std::uint64_t owner, std::uint64_t field, std::string_view record) {
  Writer head;
  for (const std::uint64_t number : {owner, field, record.size()}) head.write_varint(number);
  appendix_.append(head.bytes_).append(record);
}

std::uint64_t Reader::read_varint() {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(take(1)[0]);
    value |= std::uint64_t{byte & 0x7fu} << shift;
    if (byte < 0x80) return value;
  }
  throw Corrupt("a record holds a number of more than 64 bits");
}

std::string_view Reader::take(std::uint64_t count) {
  if (count > rest_.size()) throw Corrupt("a record ends {} bytes early", count - rest_.size());
  const std::string_view taken = rest_.substr(0, count);
  rest_.remove_prefix(count);
  return taken;
}

bool Reader::start_again_with_appendix(std::string_view record) {
  appendix_ = rest_;
  rest_ = record.substr(0, record.size() - appendix_.size());
  structs_ = 0;
  return !appendix_.empty();
}

std::optional<std::string_view> Reader::find_added(Place place) {
  while (!appendix_.empty()) {
    Reader entry(appendix_, unknown_);
    const Place found{entry.read_varint(), entry.read_varint()};
    if (found > place) break;
    const std::string_view record = entry.take(entry.read_varint());
    appendix_ = entry.rest_;
    if (found == place) return record;
    if (unknown_ == UnknownFields::kRefuse) {
      throw Corrupt("a record has a field that only a later release of Harrow knows");
    }
  }
  return std::nullopt;
}

void Reader::finish_appendix() {
  if (find_added({structs_, 0}) || !appendix_.empty()) {
    throw Corrupt("a record has a field that belongs to nothing");
  }
}

}  // namespace codec

std::string_view checked_record(std::string_view bytes) {
  Checksum stored = 0;
  if (bytes.size() < sizeof stored) {
    throw Corrupt("a record of {} bytes is too short", bytes.size());
  }
  const std::string_view record = bytes.substr(0, bytes.size() - sizeof stored);
  std::memcpy(&stored, record.data() + record.size(), sizeof stored);
  if (stored != checksum(bytes_of(record))) {
    throw Corrupt("a record of {} bytes fails its checksum", bytes.size());
  }
  return record;
}

}  // namespace harrow
