// The Protocol Buffers in etcd's log and calls, which hold only numbers and byte strings, through
// protozero.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace harrow::protobuf {

// Fields 1 to 10 of a message, which is all that we read. Absent ones are zero or empty.
struct Message {
  std::array<std::uint64_t, 11> number{};
  std::array<std::string_view, 11> bytes{};  // Into the parsed text.
};

// These throw Corrupt.
Message parse(std::string_view text);
// All the byte strings of a field that may be repeated.
std::vector<std::string_view> repeated(std::string_view text, int field);

std::string number_field(int field, std::uint64_t value);
std::string start_of_bytes_field(int field, std::uint64_t size);
std::string bytes_field(int field, std::string_view value);

}  // namespace harrow::protobuf
