#include "ledger/etcd/protobuf.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "base/error.h"

namespace harrow::protobuf {

Message parse(std::string_view text) try {
  Message message;
  for (protozero::pbf_reader reader(text.data(), text.size()); reader.next();) {
    const std::size_t field = reader.tag() < message.number.size() ? reader.tag() : 0;
    if (reader.has_wire_type(protozero::pbf_wire_type::varint)) {
      message.number[field] = reader.get_uint64();
    } else if (reader.has_wire_type(protozero::pbf_wire_type::length_delimited)) {
      const protozero::data_view bytes = reader.get_view();
      message.bytes[field] = {bytes.data(), bytes.size()};
    } else {
      throw Corrupt("field {} of one of etcd's records cannot be read", reader.tag());
    }
  }
  return message;
} catch (const protozero::exception& error) {
  throw Corrupt("one of etcd's records cannot be read: {}", error.what());
}

std::vector<std::string_view> repeated(std::string_view text, int field) try {
  std::vector<std::string_view> values;
  for (protozero::pbf_reader reader(text.data(), text.size());
       reader.next(field, protozero::pbf_wire_type::length_delimited);) {
    const protozero::data_view bytes = reader.get_view();
    values.emplace_back(bytes.data(), bytes.size());
  }
  return values;
} catch (const protozero::exception& error) {
  throw Corrupt("one of etcd's records cannot be read: {}", error.what());
}

std::string number_field(int field, std::uint64_t value) {
  std::string text;
  protozero::pbf_writer(text).add_uint64(field, value);
  return text;
}

std::string start_of_bytes_field(int field, std::uint64_t size) {
  std::string text;
  protozero::add_varint_to_buffer(
      &text, protozero::tag_and_type(field, protozero::pbf_wire_type::length_delimited));
  protozero::add_varint_to_buffer(&text, size);
  return text;
}

std::string bytes_field(int field, std::string_view value) {
  return start_of_bytes_field(field, value.size()).append(value);
}

}  // namespace harrow::protobuf
