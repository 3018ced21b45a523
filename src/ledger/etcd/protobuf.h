// The Protocol Buffers in etcd's log, which hold only numbers and byte strings, through protozero.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace harrow::protobuf {

// Fields 1 to 4 of a message, which is all that those records have. Absent ones are zero or empty.
struct Message {
  std::array<std::uint64_t, 5> number{};
  std::array<std::string_view, 5> bytes{};  // Into the parsed text.
};

// Throws Corrupt.
Message parse(std::string_view text);

std::string number_field(int field, std::uint64_t value);
std::string start_of_bytes_field(int field, std::uint64_t size);
std::string bytes_field(int field, std::string_view value);

}  // namespace harrow::protobuf
