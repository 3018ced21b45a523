#include "network/npy.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <limits>
#include <string_view>
#include <type_traits>

#include "base/error.h"

namespace harrow {
namespace {

constexpr Bytes kLongestHeader = 64 * KiB;

std::string read_string(const ByteSource& source, Bytes length) {
  std::string text(length, '\0');
  source(std::as_writable_bytes(std::span(text)));
  return text;
}

// The text that follows `'key':` in the header's Python dictionary.
std::string_view field(std::string_view header, std::string_view key) {
  const std::size_t name = header.find(key);
  const std::size_t value = header.find_first_not_of("'\": ", name + key.size());
  if (name == header.npos || value == header.npos) throw Refused("has no {} in its header", key);
  return header.substr(value);
}

// Takes a number off the front of `text`.
std::uint64_t take_number(std::string_view& text) {
  std::uint64_t number = 0;
  const auto [rest, status] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (status != std::errc()) throw Refused("has a malformed header");
  text.remove_prefix(rest - text.data());
  return number;
}

std::vector<std::uint64_t> parse_shape(std::string_view text) {
  std::vector<std::uint64_t> shape;
  while (true) {
    text.remove_prefix(std::min(text.size(), text.find_first_not_of("(, L")));
    if (text.starts_with(')')) return shape;
    shape.push_back(take_number(text));
  }
}

// No check of a result would cover a rounding here.
template <typename T>
double exact_double(T number) {
  const auto nearest = static_cast<double>(number);
  if constexpr (std::is_integral_v<T> && sizeof(T) == 8) {
    static_assert(std::numeric_limits<long double>::digits >= 64);
    if (static_cast<long double>(number) != nearest) {
      throw Refused(
          "has the entry {}, which no double holds; if rounding it is harmless, save the "
          "array as float64",
          number);
    }
  }
  return nearest;
}

// Converts `components` numbers of type T for each element: a real part, then perhaps an imaginary.
template <typename T, int components>
void convert(const NpyHeader& header, const ByteSource& source, std::span<Complex> into) {
  std::vector<std::array<T, components>> stored(into.size());
  const auto bytes = std::as_writable_bytes(std::span(stored));
  source(bytes);
  if (header.big_endian) {
    for (auto at = bytes.begin(); at != bytes.end(); at += sizeof(T)) {
      std::reverse(at, at + sizeof(T));
    }
  }
  std::ranges::transform(stored, into.begin(), [](const auto& number) {
    return Complex(exact_double(number.front()),
                   components == 2 ? exact_double(number.back()) : 0.0);
  });
}

// numpy takes any byte but 0 for True.
void convert_booleans(const NpyHeader& header, const ByteSource& source, std::span<Complex> into) {
  convert<std::uint8_t, 1>(header, source, into);
  for (Complex& number : into) number = number == 0.0 ? 0 : 1;
}

void append_utf8(std::string& text, std::uint32_t code) {
  if (code < 0x80) return text.push_back(static_cast<char>(code));
  const int tail = code < 0x800 ? 1 : code < 0x10000 ? 2 : 3;
  text.push_back(static_cast<char>((0xff80 >> tail) | (code >> (6 * tail))));
  for (int i = tail - 1; i >= 0; --i) {
    text.push_back(static_cast<char>(0x80 | ((code >> (6 * i)) & 0x3f)));
  }
}

}  // namespace

NpyHeader read_npy_header(const ByteSource& source) {
  const std::string magic = read_string(source, 8);
  if (!magic.starts_with("\x93NUMPY")) throw Refused("is not in numpy's .npy format");
  std::uint32_t length = 0;
  source(std::as_writable_bytes(std::span(&length, 1)).first(magic[6] == 1 ? 2 : 4));
  if (length > kLongestHeader) throw Refused("has a header of {}", format_bytes(length));
  const std::string text = read_string(source, length);

  std::string_view type = field(text, "descr");
  if (type.size() < 3 || std::string_view("biufcSU").find(type[1]) == type.npos) {
    throw Refused("is not an array of numbers");
  }
  NpyHeader header{.big_endian = type[0] == '>', .kind = type[1]};
  type.remove_prefix(2);
  header.width = take_number(type);
  header.fortran_order = field(text, "fortran_order").starts_with("True");
  header.shape = parse_shape(field(text, "shape"));
  return header;
}

void read_npy_numbers(const NpyHeader& header, const ByteSource& source, std::span<Complex> into) {
  struct Type {
    char kind;
    std::uint64_t width;
    void (*read)(const NpyHeader&, const ByteSource&, std::span<Complex>);
  };
  static constexpr Type kTypes[] = {
      {'c', 16, convert<double, 2>},       {'c', 8, convert<float, 2>},
      {'f', 8, convert<double, 1>},        {'f', 4, convert<float, 1>},
      {'i', 8, convert<std::int64_t, 1>},  {'i', 4, convert<std::int32_t, 1>},
      {'i', 2, convert<std::int16_t, 1>},  {'i', 1, convert<std::int8_t, 1>},
      {'u', 8, convert<std::uint64_t, 1>}, {'u', 4, convert<std::uint32_t, 1>},
      {'u', 2, convert<std::uint16_t, 1>}, {'u', 1, convert<std::uint8_t, 1>},
      {'b', 1, convert_booleans}};
  for (const Type& type : kTypes) {
    if (type.kind == header.kind && type.width == header.width) {
      return type.read(header, source, into);
    }
  }
  throw Refused("has the unsupported type {}{}; save it as complex128", header.kind, header.width);
}

std::string read_npy_text(const NpyHeader& header, const ByteSource& source, MemoryBudget& budget) {
  const bool one_string = header.shape.empty() && (header.kind == 'S' || header.kind == 'U');
  const bool byte_array = header.shape.size() == 1 && header.kind == 'u' && header.width == 1;
  if (!one_string && !byte_array) throw Refused("must be one string of JSON");
  const std::uint64_t length = one_string ? header.width : header.shape[0];
  budget.spend(length, 1, "has text that");
  if (header.kind != 'U') return read_string(source, length);

  std::string text;
  std::array<std::uint32_t, 1024> codes;
  text.reserve(length + sizeof codes);
  for (std::uint64_t done = 0; done < length; done += codes.size()) {
    const auto batch = std::span(codes).first(std::min<std::uint64_t>(codes.size(), length - done));
    source(std::as_writable_bytes(batch));
    // A character beyond ASCII takes up to four bytes.
    if (text.size() + sizeof codes > text.capacity()) {
      budget.spend(2, text.capacity() + sizeof codes, "has text that");
      text.reserve(2 * (text.capacity() + sizeof codes));
    }
    for (std::uint32_t code : batch) {
      append_utf8(text, header.big_endian ? __builtin_bswap32(code) : code);
    }
  }
  return text;
}

}  // namespace harrow
