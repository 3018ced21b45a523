#include "cli/result_files.h"

#include <fmt/ranges.h>

#include <cmath>
#include <numeric>

#include "base/checksum.h"
#include "base/file_chunks.h"
#include "cli/tunables.h"

namespace harrow {
namespace {

using Sizes = std::span<const std::uint64_t>;

std::string tuple_of(Sizes sizes) {
  return fmt::format("({}{})", fmt::join(sizes, ", "), sizes.size() == 1 ? "," : "");
}

std::string element_type(const ResultEntries& entries) {
  return entries.is_real() ? "'<f8'" : "'<c16'";
}

void sync_if_regular(File& file) {
  if (std::filesystem::is_regular_file(file.path())) file.sync();
}

class NpyWriter {
 public:
  NpyWriter(const Path& path, std::string_view type, Sizes shape) : file_(File::create(path)) {
    constexpr std::string_view kMagicAndVersion("\x93NUMPY\x01\x00", 8);
    constexpr std::size_t kPrefixBytes = kMagicAndVersion.size() + 2;
    std::string text =
        fmt::format("{{'descr': {}, 'fortran_order': False, 'shape': {}}}", type, tuple_of(shape));
    text.resize(round_up(kPrefixBytes + text.size() + 1, 64) - kPrefixBytes, ' ');
    text.back() = '\n';
    pending_ = kMagicAndVersion;
    append(static_cast<std::uint16_t>(text.size()));
    pending_ += text;
  }

  void append(const auto& field) {
    pending_.append(reinterpret_cast<const char*>(&field), sizeof field);
    if (pending_.size() >= kResultWrite) flush();
  }

  void append_element(Complex element, bool is_real) {
    append(element.real());
    if (!is_real) append(element.imag());
  }

  void finish() {
    flush();
    sync_if_regular(file_);
  }

 private:
  void flush() {
    file_.write(written_, bytes_of(pending_));
    written_ += pending_.size();
    pending_.clear();
  }

  File file_;
  Bytes written_ = 0;
  std::string pending_;
};

double larger_part(Complex number) {
  return std::max(std::abs(number.real()), std::abs(number.imag()));
}

}  // namespace

Complex shifted_by(Complex mantissa, std::int64_t bits) {
  return {std::scalbln(mantissa.real(), bits), std::scalbln(mantissa.imag(), bits)};
}

bool can_share_exponent(const ResultEntries& entries, std::int64_t exp2) {
  bool fit = true;
  entries.for_each([&](Complex mantissa, const SampleHeads& heads) {
    const std::int64_t bits = heads.value.exp2 - exp2;
    const double larger = larger_part(mantissa);
    fit = fit && std::scalbln(std::scalbln(larger, bits), -bits) == larger;
  });
  return fit;
}

std::optional<std::int64_t> shared_exponent(const ResultEntries& entries) {
  std::optional<std::int64_t> first, highest;
  bool are_alike = true;
  entries.for_each([&](Complex mantissa, const SampleHeads& heads) {
    const std::int64_t exp2 = heads.value.exp2;
    if (!first) first = exp2;
    are_alike = are_alike && first == exp2;
    if (mantissa == Complex()) return;
    highest = std::max(highest, std::optional(exp2 + std::ilogb(larger_part(mantissa))));
  });
  if (are_alike) return first;
  const std::int64_t exp2 = highest.value_or(0);
  return can_share_exponent(entries, exp2) ? std::optional(exp2) : std::nullopt;
}

void save_entries(const ResultEntries& entries, std::optional<std::int64_t> exp2,
                  const Path& path) {
  const std::string type = element_type(entries);
  NpyWriter file(path, exp2 ? type : fmt::format("[('mantissa', {}), ('exp2', '<i8')]", type),
                 entries.shape());
  entries.for_each([&](Complex mantissa, const SampleHeads& heads) {
    const std::int64_t own = heads.value.exp2;
    file.append_element(shifted_by(mantissa, own - exp2.value_or(own)), entries.is_real());
    if (!exp2) file.append(own);
  });
  file.finish();
}

void save_sample_records(const ResultEntries& entries, const Path& path) {
  const Sizes shape = entries.shape(), inner = shape.subspan(entries.choosing_axes());
  const std::string type = fmt::format(
      "[('assurance', 'u1'), ('inexact', 'u1'), ('', '|V2'), ('runs', '<u4'), ('exp2', '<i8'), "
      "('error_estimate', '<f8'), ('log2_error', '<f8'), ('mantissa', {}, {})]",
      element_type(entries), tuple_of(inner));
  NpyWriter file(path, type, shape.first(entries.choosing_axes()));
  const auto each = std::reduce(inner.begin(), inner.end(), std::uint64_t{1}, std::multiplies());
  std::uint64_t number = 0;
  entries.for_each([&](Complex mantissa, const SampleHeads& heads) {
    if (number++ % each == 0) file.append(heads);
    file.append_element(mantissa, entries.is_real());
  });
  file.finish();
}

void save_copy(const File& source, const Path& path) {
  File copy = File::create(path);
  for_each_chunk(
      source, [&](Bytes offset, std::span<const std::byte> chunk) { copy.write(offset, chunk); });
  sync_if_regular(copy);
}

}  // namespace harrow
