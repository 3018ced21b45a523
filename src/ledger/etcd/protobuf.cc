#include "ledger/etcd/protobuf.h"

#include "base/error.h"

namespace harrow::protobuf {
namespace {

enum WireType { kVarint = 0, kBytes = 2 };

std::uint64_t take_varint(std::string_view& text) {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64 && !text.empty(); shift += 7) {
    const std::uint64_t byte = static_cast<unsigned char>(text.front());
    text.remove_prefix(1);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  throw Corrupt("a number in one of etcd's records does not end");
}

std::string varint(std::uint64_t value) {
  std::string text;
  for (; value >= 0x80; value >>= 7) text.push_back(static_cast<char>(value | 0x80));
  text.push_back(static_cast<char>(value));
  return text;
}

}  // namespace

Message parse(std::string_view text) {
  Message message;
  while (!text.empty()) {
    const std::uint64_t key = take_varint(text);
    const std::uint64_t value = take_varint(text);
    const std::uint64_t field = key / 8 < message.number.size() ? key / 8 : 0;
    if (key % 8 == kVarint) {
      message.number[field] = value;
    } else if (key % 8 == kBytes && value <= text.size()) {
      message.bytes[field] = text.substr(0, value);
      text.remove_prefix(value);
    } else {
      throw Corrupt("field {} of one of etcd's records cannot be read", key / 8);
    }
  }
  return message;
}

std::string number_field(int field, std::uint64_t value) {
  return varint(field * 8 + kVarint) + varint(value);
}

std::string start_of_bytes_field(int field, std::uint64_t size) {
  return varint(field * 8 + kBytes) + varint(size);
}

std::string bytes_field(int field, std::string_view value) {
  return start_of_bytes_field(field, value.size()).append(value);
}

}  // namespace harrow::protobuf
