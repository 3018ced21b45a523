// The binary form of records and messages: any aggregate of numbers, enums, strings, vectors,
// arrays, maps, sets, pairs, optionals and variants, field by field, with no code per type.
//
// Fields have no tags, so changing a stored struct changes its format: raise HARROW_FORMAT
// (docs/formats/versions.md). Decoding is safe on hostile bytes: it throws Corrupt, and allocates
// in proportion to the input. See docs/formats/codec.md.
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

class Writer {
 public:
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
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

  std::string take() { return std::move(bytes_); }

 private:
  void write_varint(std::uint64_t value);

  std::string bytes_;
};

class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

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
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

  void expect_end() const;

 private:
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

  std::string_view rest_;
};

}  // namespace codec

// The record, then a checksum of it.
template <typename T>
std::string encode(const T& value) {
  codec::Writer writer;
  writer.write(value);
  std::string bytes = writer.take();
  const Checksum sum = checksum(bytes_of(bytes));
  return bytes.append(reinterpret_cast<const char*>(&sum), sizeof sum);
}

// The record in what `encode` made. Throws Corrupt if its checksum is wrong.
std::string_view checked_record(std::string_view bytes);

template <typename T>
T decode(std::string_view bytes) {
  codec::Reader reader(checked_record(bytes));
  T value{};
  reader.read(value);
  reader.expect_end();
  return value;
}

}  // namespace harrow
