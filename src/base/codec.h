// The binary form of records and messages: any aggregate of numbers, enums, strings, vectors,
// arrays, maps, sets, pairs, optionals and variants, field by field, with no code per type.
//
// Fields have no tags, so a released struct may only gain fields, at its end. It then says how many
// it had at first:
//
//   struct NodeProfile {
//     static constexpr std::size_t kFirstFields = 2;
//     NodeId id;
//     Address address;
//     std::string rack;  // Added. Its default must mean what the record meant without it.
//   };
//
// Added fields go in an appendix, and only where they differ from their defaults. So a value that
// an earlier release could hold keeps its bytes and its digest, and nothing stored is rewritten.
//
// Decoding is safe on hostile bytes: it throws Corrupt, and allocates in proportion to the input.
// See docs/formats/codec.md.
#pragma once

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstring>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/checksum.h"
#include "base/error.h"
#include "base/units.h"

namespace harrow {
namespace codec {

static_assert(std::endian::native == std::endian::little);

template <typename T, template <typename...> class Template>
inline constexpr bool is_a = false;
template <template <typename...> class Template, typename... Args>
inline constexpr bool is_a<Template<Args...>, Template> = true;

// Written as its bytes in memory.
template <typename T>
concept Raw =
    std::is_floating_point_v<T> || is_a<T, std::complex> || is_a<T, std::chrono::duration>;

template <typename T>
concept Growable = std::ranges::range<T> && requires(T container) {
  container.clear();
};

// How many of a struct's fields are written in place.
template <typename T>
constexpr std::size_t first_fields() {
  if constexpr (requires { T::kFirstFields; }) {
    static_assert(T::kFirstFields <= boost::pfr::tuple_size_v<T>);
    return T::kFirstFields;
  } else {
    return boost::pfr::tuple_size_v<T>;
  }
}

// Calls `visit` with each number from Begin up to End, as a constant.
template <std::size_t Begin, std::size_t End, typename Visit>
void for_each_number(const Visit& visit) {
  if constexpr (Begin < End) {
    visit(std::integral_constant<std::size_t, Begin>());
    for_each_number<Begin + 1, End>(visit);
  }
}

// What to do about a field that a later release added.
enum class UnknownFields { kSkip, kRefuse };

class Writer {
 public:
  // The value, then its appendix.
  template <typename T>
  static std::string record_of(const T& value) {
    Writer writer;
    writer.write(value);
    return std::move(writer.bytes_.append(writer.appendix_));
  }

 private:
  template <typename T>
  void write(const T& value) {
    if constexpr (Raw<T>) {
      bytes_.append(reinterpret_cast<const char*>(&value), sizeof value);
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      write_varint(static_cast<std::uint64_t>(value));
    } else if constexpr (std::is_same_v<T, std::string>) {
      write_varint(value.size());
      bytes_.append(value);
    } else if constexpr (std::ranges::range<T>) {
      if constexpr (Growable<T>) write_varint(value.size());
      for (const auto& element : value) write(element);
    } else if constexpr (is_a<T, std::pair>) {
      write(value.first);
      write(value.second);
    } else if constexpr (is_a<T, std::optional>) {
      write(value.has_value());
      if (value) write(*value);
    } else if constexpr (is_a<T, std::variant>) {
      write_varint(value.index());
      std::visit([this](const auto& held) { this->write(held); }, value);
    } else if constexpr (requires { T::kFirstFields; }) {
      write_grown(value);
    } else {
      ++structs_;
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

  template <typename T>
  void write_grown(const T& value) {
    const std::uint64_t owner = structs_++;
    for_each_number<first_fields<T>(), boost::pfr::tuple_size_v<T>>([&](auto field) {
      static const std::string by_default = record_of(boost::pfr::get<field>(T{}));
      const std::string record = record_of(boost::pfr::get<field>(value));
      if (record != by_default) append(owner, field, record);
    });
    for_each_number<0, first_fields<T>()>(
        [&](auto field) { this->write(boost::pfr::get<field>(value)); });
  }

  void write_varint(std::uint64_t value);
  void append(std::uint64_t owner, std::uint64_t field, std::string_view record);

  std::string bytes_;
  std::string appendix_;
  std::uint64_t structs_ = 0;  // How many have begun.
};

class Reader {
 public:
  // Only reading the value shows where it ends, so one with an appendix is read twice.
  template <typename T>
  static void read_record(std::string_view record, T& value, UnknownFields unknown) {
    Reader reader(record, unknown);
    reader.read(value);
    if (!reader.start_again_with_appendix(record)) return;
    reader.read(value);
    reader.finish_appendix();
  }

 private:
  // A struct's number within the record, and a field's within that struct.
  using Place = std::pair<std::uint64_t, std::uint64_t>;

  Reader(std::string_view bytes, UnknownFields unknown) : rest_(bytes), unknown_(unknown) {}

  template <typename T>
  void read(T& value) {
    if constexpr (Raw<T>) {
      std::memcpy(static_cast<void*>(&value), take(sizeof value).data(), sizeof value);
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(read_varint());
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = take(read_varint());
    } else if constexpr (Growable<T>) {
      read_container(value);
    } else if constexpr (std::ranges::range<T>) {
      for (auto& element : value) read(element);
    } else if constexpr (is_a<T, std::pair>) {
      read(value.first);
      read(value.second);
    } else if constexpr (is_a<T, std::optional>) {
      value.reset();
      if (read_varint() != 0) read(value.emplace());
    } else if constexpr (is_a<T, std::variant>) {
      read_alternative<0>(value, read_varint());
    } else if constexpr (requires { T::kFirstFields; }) {
      read_grown(value);
    } else {
      ++structs_;
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

  template <typename T>
  void read_grown(T& value) {
    const std::uint64_t owner = structs_++;
    for_each_number<first_fields<T>(), boost::pfr::tuple_size_v<T>>([&](auto field) {
      if (const auto record = find_added({owner, field})) {
        read_record(*record, boost::pfr::get<field>(value), unknown_);
      } else {
        // The struct around this one may have given it another default.
        boost::pfr::get<field>(value) = boost::pfr::get<field>(T{});
      }
    });
    for_each_number<0, first_fields<T>()>(
        [&](auto field) { this->read(boost::pfr::get<field>(value)); });
  }

  template <typename T>
  void read_container(T& container) {
    const std::uint64_t count = read_varint();
    if (count > rest_.size()) throw Corrupt("a record claims {} elements it cannot hold", count);
    container.clear();
    if constexpr (requires { container.reserve(count); }) container.reserve(count);
    for (std::uint64_t i = 0; i < count; ++i) {
      if constexpr (requires { typename T::mapped_type; }) {
        std::pair<typename T::key_type, typename T::mapped_type> entry;
        read(entry);
        container.insert(std::move(entry));
      } else {
        typename T::value_type element{};
        read(element);
        container.insert(container.end(), std::move(element));
      }
    }
  }

  template <std::size_t Candidate, typename Variant>
  void read_alternative(Variant& value, std::uint64_t index) {
    if constexpr (Candidate == std::variant_size_v<Variant>) {
      throw Corrupt("a record has the unknown kind {}", index);
    } else if (index == Candidate) {
      read(value.template emplace<Candidate>());
    } else {
      read_alternative<Candidate + 1>(value, index);
    }
  }

  std::uint64_t read_varint();
  std::string_view take(std::uint64_t count);

  bool start_again_with_appendix(std::string_view record);  // False if it has none.
  std::optional<std::string_view> find_added(Place place);  // Ask in rising order.
  void finish_appendix();

  std::string_view rest_;
  std::string_view appendix_;  // The entries that have not been passed.
  std::uint64_t structs_ = 0;  // How many have begun.
  UnknownFields unknown_;
};

}  // namespace codec

// The record, then a checksum of it.
template <typename T>
std::string encode(const T& value) {
  std::string bytes = codec::Writer::record_of(value);
  const Checksum sum = checksum(bytes_of(bytes));
  return bytes.append(reinterpret_cast<const char*>(&sum), sizeof sum);
}

// The record in what `encode` made. Throws Corrupt if its checksum is wrong.
std::string_view checked_record(std::string_view bytes);

template <typename T>
T decode(std::string_view bytes, codec::UnknownFields unknown = codec::UnknownFields::kSkip) {
  T value{};
  codec::Reader::read_record(checked_record(bytes), value, unknown);
  return value;
}

}  // namespace harrow
