#include "cli/result_output.h"

#include <fmt/ranges.h>

#include <cmath>
#include <numeric>
#include <vector>

#include "base/error.h"
#include "base/file_chunks.h"
#include "execute/accuracy/wording.h"
#include "execute/samples/records.h"

namespace harrow {
namespace {

using nlohmann::json;
using Shape = std::vector<std::uint64_t>;

constexpr std::uint64_t kMaxPrintedElements = 256;
constexpr std::uint64_t kBatchElements = 1 << 13;

bool is_real(const json& summary) {
  return summary.at("dtype") == "float64";
}

std::string npy_type(const json& summary) {
  return is_real(summary) ? "'<f8'" : "'<c16'";
}

std::string npy_header(const json& summary, std::string_view type) {
  const Shape shape = summary.at("shape");
  constexpr std::string_view kMagicAndVersion("\x93NUMPY\x01\x00", 8);
  constexpr std::size_t kPrefixBytes = kMagicAndVersion.size() + 2;
  std::string text = fmt::format("{{'descr': {}, 'fortran_order': False, 'shape': ({}{})}}", type,
                                 fmt::join(shape, ", "), shape.size() == 1 ? "," : "");
  text.resize(round_up(kPrefixBytes + text.size() + 1, 64) - kPrefixBytes, ' ');
  text.back() = '\n';
  return fmt::format("{}{}{}{}", kMagicAndVersion, char(text.size()), char(text.size() >> 8), text);
}

// Of the mantissa alone. Environments may follow it in its file.
std::uint64_t count_elements(const json& summary) {
  const Shape shape = summary.at("shape");
  return std::reduce(shape.begin(), shape.end(), std::uint64_t{1}, std::multiplies());
}

void copy_after(std::string_view header, const File& source, Bytes size, const Path& path) {
  File copy = File::create(path);
  copy.write(0, bytes_of(header));
  for_each_chunk(source, [&](Bytes offset, std::span<const std::byte> chunk) {
    if (offset < size)
      copy.write(header.size() + offset, chunk.first(std::min<Bytes>(chunk.size(), size - offset)));
  });
  // The user may delete the job next.
  if (std::filesystem::is_regular_file(path)) copy.sync();
}

// Calls `visit` with the mantissa's elements, some at a time.
template <typename Element>
void for_each_batch(const File& mantissa, std::uint64_t count, const auto& visit) {
  std::vector<Element> batch;
  for (std::uint64_t first = 0; first < count; first += batch.size()) {
    batch.resize(std::min(count - first, kBatchElements));
    mantissa.read(first * sizeof(Element), std::as_writable_bytes(std::span(batch)));
    visit(batch);
  }
}

double shifted(double mantissa, std::int64_t exp2) {
  return std::scalbln(mantissa, exp2);
}

Complex shifted(Complex mantissa, std::int64_t exp2) {
  return {shifted(mantissa.real(), exp2), shifted(mantissa.imag(), exp2)};
}

// Whether mantissa * 2^exp2 keeps every digit of its larger part as a double.
bool fits_double(Complex mantissa, std::int64_t exp2) {
  const double larger = std::max(std::abs(mantissa.real()), std::abs(mantissa.imag()));
  return shifted(shifted(larger, exp2), -exp2) == larger;
}

// Saves plain numbers if doubles hold them all, and says whether they do. Otherwise it saves
// records of mantissa and exp2, on which numpy refuses arithmetic.
template <typename Element>
bool save_value(const json& summary, const File& mantissa, const Path& path) {
  const std::uint64_t count = count_elements(summary);
  const std::int64_t exp2 = summary.at("exp2");
  bool fits = true;
  for_each_batch<Element>(mantissa, count, [&](const std::vector<Element>& batch) {
    for (const Element& element : batch) fits = fits && fits_double(element, exp2);
  });

  const std::string record = fmt::format("[('mantissa', {}), ('exp2', '<i8')]", npy_type(summary));
  std::string pending = npy_header(summary, fits ? npy_type(summary) : record);
  const auto append = [&](const auto& field) {
    pending.append(reinterpret_cast<const char*>(&field), sizeof field);
  };
  File file = File::create(path);
  Bytes written = 0;
  for_each_batch<Element>(mantissa, count, [&](const std::vector<Element>& batch) {
    for (const Element& element : batch) {
      append(fits ? shifted(element, exp2) : element);
      if (!fits) append(exp2);
    }
    file.write(written, bytes_of(pending));
    written += pending.size();
    pending.clear();
  });
  if (std::filesystem::is_regular_file(path)) file.sync();
  return fits;
}

// None if they are too many to print.
template <typename Element>
std::vector<Complex> printable_elements(const File& mantissa, std::uint64_t count) {
  std::vector<Element> elements(count <= kMaxPrintedElements ? count : 0);
  mantissa.read(0, std::as_writable_bytes(std::span(elements)));
  return {elements.begin(), elements.end()};
}

void print_text(const json& summary, const std::vector<Complex>& elements) {
  const Shape shape = summary.at("shape");
  const std::int64_t exp2 = summary.at("exp2");
  if (!shape.empty()) fmt::print("shape: {}\n", fmt::join(shape, " x "));
  for (const Complex& element : elements) {
    const std::string imaginary = fmt::format(" {} {}i", element.imag() < 0 ? '-' : '+',
                                              format_scaled(std::abs(element.imag()), exp2));
    fmt::print("{}{}\n", format_scaled(element.real(), exp2), is_real(summary) ? "" : imaginary);
  }
  if (elements.empty()) fmt::print("value: too many entries to print; --out saves them\n");
  const json& error = summary.at("error_estimate");
  fmt::print("error estimate: {:.1e} ({})\n", error.is_null() ? INFINITY : error.get<double>(),
             summary.at("assurance").get<std::string>());
}

ExitCode exit_code_of(const json& summary) {
  if (!summary.at("inexact").get<bool>()) return ExitCode::kSuccess;
  print_failure(summary.at("inexact_reason").get<std::string>());
  return ExitCode::kInexact;
}

// See docs/formats/samples.md. Environments are left out of the .npy file and of the text.
void report_samples(const json& summary, const File& records, const ResultOutput& output) {
  const Shape shape = summary.at("shape");
  const std::uint64_t samples = shape.front(), each = count_elements(summary) / samples;
  std::uint64_t table_words = 0;
  records.read(records.size() - sizeof table_words,
               std::as_writable_bytes(std::span(&table_words, 1)));
  const Bytes stride = (records.size() - (table_words + 1) * sizeof table_words) / samples;
  const Bytes element = is_real(summary) ? sizeof(double) : sizeof(Complex);
  constexpr Bytes kHeads = sizeof(RecordHead) + sizeof(OutputHead);

  for (const Path& path : {output.value_file, output.mantissa_file}) {
    if (path.empty()) continue;
    const std::string type = fmt::format(
        "[('assurance', 'u1'), ('inexact', 'u1'), ('', '|V2'), ('runs', '<u4'), ('exp2', '<i8'), "
        "('error_estimate', '<f8'), ('log2_error', '<f8'), ('mantissa', {}, ({}{}))]",
        npy_type(summary), fmt::join(shape.begin() + 1, shape.end(), ", "),
        shape.size() > 1 ? "," : "");
    std::string pending = npy_header({{"shape", summary.at("samples").at("shape")}}, type);
    File file = File::create(path);
    Bytes written = 0;
    for_each_chunk(records, [&](Bytes offset, std::span<const std::byte> chunk) {
      for (const std::byte byte : chunk) {
        if (offset < samples * stride && offset % stride < kHeads + each * element)
          pending.push_back(static_cast<char>(byte));
        ++offset;
      }
      file.write(written, bytes_of(pending));
      written += std::exchange(pending, {}).size();
    });
    if (std::filesystem::is_regular_file(path)) file.sync();
  }

  if (output.format == Format::kJson) return fmt::print("{}\n", summary.dump());
  if (count_elements(summary) > kMaxPrintedElements) return print_text(summary, {});
  for (std::uint64_t sample = 0; sample < samples; ++sample) {
    struct {
      RecordHead record;
      OutputHead value;
    } heads;
    records.read(sample * stride, std::as_writable_bytes(std::span(&heads, 1)));
    std::vector<Complex> elements(each);
    for (std::uint64_t i = 0; i < each; ++i) {
      records.read(sample * stride + kHeads + i * element,
                   std::as_writable_bytes(std::span(&elements[i], 1)).first(element));
    }
    fmt::print("sample {}{}\n", sample, heads.record.inexactness != 0 ? ", which is INEXACT" : "");
    print_text({{"shape", Shape(shape.begin() + 1, shape.end())},
                {"dtype", summary.at("dtype")},
                {"exp2", heads.value.exp2},
                {"error_estimate", heads.value.error_estimate},
                {"assurance", name_of(Assurance{heads.record.assurance})}},
               elements);
  }
}

}  // namespace

ExitCode report_result(json summary, const Path& mantissa_file, const ResultOutput& output) {
  const File mantissa = File::open(mantissa_file);
  const bool has_samples = !summary.value("samples", json()).is_null();
  if (!output.environments_file.empty()) {
    if (summary.at("environments") == 0 && !has_samples)
      throw Refused("the job was not asked for --environments");
    copy_after("", mantissa, mantissa.size(), output.environments_file);
  }
  if (has_samples) {
    report_samples(summary, mantissa, output);
    return exit_code_of(summary);
  }
  const std::uint64_t count = count_elements(summary);
  if (!output.mantissa_file.empty()) {
    const Bytes size = count * (is_real(summary) ? sizeof(double) : sizeof(Complex));
    copy_after(npy_header(summary, npy_type(summary)), mantissa, size, output.mantissa_file);
  }

  std::vector<Complex> elements = is_real(summary) ? printable_elements<double>(mantissa, count)
                                                   : printable_elements<Complex>(mantissa, count);
  if (!output.value_file.empty()) {
    const auto save = is_real(summary) ? save_value<double> : save_value<Complex>;
    if (save(summary, mantissa, output.value_file)) {
      // What is reported matches the file, so that file * 2^exp2 is the value too.
      for (Complex& element : elements) element = shifted(element, summary.at("exp2"));
      summary["exp2"] = 0;
    } else {
      print_failure(fmt::format("no double holds the value, so {} has records of mantissa and exp2",
                                output.value_file.string()));
    }
  }
  if (output.format == Format::kJson) {
    json& listed = summary["mantissa"];
    for (const Complex& element : elements) listed.push_back({element.real(), element.imag()});
    fmt::print("{}\n", summary.dump());
  } else {
    print_text(summary, elements);
  }
  return exit_code_of(summary);
}

bool reports_whole_result(const json& summary, const ResultOutput& output) {
  if (summary.at("environments") != 0) return !output.environments_file.empty();
  return !output.npy_file().empty() || count_elements(summary) <= kMaxPrintedElements;
}

std::string format_scaled(double mantissa, std::int64_t exp2) {
  if (mantissa == 0) return "0";
  // Whole powers of ten move into the exponent; long double keeps the digits while they do.
  const long double log10_scale = exp2 * std::log10(2.0L);
  const long double whole = std::floor(log10_scale);
  const std::string rest = fmt::format("{:.11e}", mantissa * std::pow(10.0L, log10_scale - whole));
  const std::size_t e = rest.find('e');
  const std::int64_t exponent = std::stoll(rest.substr(e + 1)) + std::llround(whole);
  return fmt::format("{}e{:+03}", rest.substr(0, e), exponent);
}

}  // namespace harrow
