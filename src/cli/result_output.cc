#include "cli/result_output.h"

#include <fmt/ranges.h>

#include <boost/multiprecision/cpp_bin_float.hpp>
#include <cmath>

#include "base/error.h"
#include "cli/result_entries.h"
#include "cli/result_files.h"
#include "execute/accuracy/wording.h"

namespace harrow {
namespace {

using nlohmann::json;

constexpr std::uint64_t kMaxPrintedElements = 256;

void print_shape(std::span<const std::uint64_t> shape) {
  if (!shape.empty()) fmt::print("shape: {}\n", fmt::join(shape, " x "));
}

void print_entry(Complex mantissa, std::int64_t exp2, bool is_real) {
  const std::string imaginary = fmt::format(" {} {}i", mantissa.imag() < 0 ? '-' : '+',
                                            format_scaled(std::abs(mantissa.imag()), exp2));
  fmt::print("{}{}\n", format_scaled(mantissa.real(), exp2), is_real ? "" : imaginary);
}

bool has_low_parts(const json& summary) {
  return !summary.value("low_parts", json()).is_null();
}

std::vector<Complex> listed(const ResultEntries& entries) {
  std::vector<Complex> all;
  entries.for_each([&](Complex number, const SampleHeads&) { all.push_back(number); });
  return all;
}

std::string format_wide(double high, double low, std::int64_t exp2) {
  constexpr int kDigitsAfterPoint = 29;
  using Digits = boost::multiprecision::number<
      boost::multiprecision::cpp_bin_float<50, boost::multiprecision::digit_base_10, void,
                                           std::int64_t>,
      boost::multiprecision::et_off>;
  return ldexp(Digits(high) + low, exp2).str(kDigitsAfterPoint, std::ios::scientific);
}

void print_wide_entries(const ResultEntries& entries, std::int64_t exp2) {
  const std::vector<Complex> high = listed(entries), low = listed(entries.low_parts());
  for (std::size_t i = 0; i < high.size(); ++i) {
    fmt::print("{}", format_wide(high[i].real(), low[i].real(), exp2));
    const double sign = high[i].imag() < 0 ? -1 : 1;
    if (!entries.is_real()) {
      fmt::print(" {} {}i", sign < 0 ? '-' : '+',
                 format_wide(sign * high[i].imag(), sign * low[i].imag(), exp2));
    }
    fmt::print("\n");
  }
}

void print_error(double estimate, std::string_view assurance) {
  fmt::print("error estimate: {:.1e} ({})\n", estimate, assurance);
}

// Each with the worst that is said of its problems.
void print_samples(const ResultEntries& entries) {
  const std::uint64_t each = entries.count() / entries.shape().front();
  std::uint64_t sample = 0;
  std::vector<std::pair<Complex, SampleHeads>> own;
  entries.for_each([&](Complex next, const SampleHeads& its_heads) {
    own.emplace_back(next, its_heads);
    if (own.size() < each) return;
    SampleHeads worst = its_heads;
    for (const auto& [mantissa, heads] : own) {
      worst.record.inexactness |= heads.record.inexactness;
      worst.record.assurance = std::min(worst.record.assurance, heads.record.assurance);
      worst.value.error_estimate = std::max(worst.value.error_estimate, heads.value.error_estimate);
    }
    fmt::print("sample {}{}\n", sample++, worst.record.inexactness ? ", which is INEXACT" : "");
    print_shape(std::span(entries.shape()).subspan(1));
    for (const auto& [mantissa, heads] : own) {
      print_entry(mantissa, heads.value.exp2, entries.is_real());
    }
    print_error(worst.value.error_estimate, name_of(Assurance{worst.record.assurance}));
    own.clear();
  });
}

// These two say whether they printed the entries.
bool print_text(const json& summary, const ResultEntries& entries) {
  const bool are_few = entries.count() <= kMaxPrintedElements;
  if (are_few && entries.has_sample_axis()) {
    print_samples(entries);
    return true;
  }
  print_shape(entries.shape());
  if (are_few && has_low_parts(summary)) {
    print_wide_entries(entries, summary.at("exp2"));
  } else if (are_few) {
    entries.for_each([&](Complex mantissa, const SampleHeads& heads) {
      print_entry(mantissa, heads.value.exp2, entries.is_real());
    });
  } else {
    fmt::print("value: too many entries to print; --out saves them\n");
  }
  const json& error =
      (has_low_parts(summary) ? summary.at("low_parts") : summary).at("error_estimate");
  print_error(error.is_null() ? INFINITY : error.get<double>(),
              summary.at("assurance").get<std::string>());
  if (summary.value("precision", "double") == "wide") fmt::print("precision: wide\n");
  return are_few;
}

// With no `exp2`, each entry has its own.
bool print_json(json summary, const ResultEntries& entries, std::optional<std::int64_t> exp2) {
  json mantissas, exponents;
  if (entries.count() <= kMaxPrintedElements) {
    entries.for_each([&](Complex mantissa, const SampleHeads& heads) {
      const std::int64_t own = heads.value.exp2;
      const Complex listed = shifted_by(mantissa, own - exp2.value_or(own));
      mantissas.push_back({listed.real(), listed.imag()});
      exponents.push_back(own);
    });
  }
  if (!mantissas.is_null() && has_low_parts(summary)) {
    for (const Complex low : listed(entries.low_parts())) {
      const Complex own = shifted_by(low, summary.at("exp2").get<std::int64_t>() - exp2.value());
      summary["low_parts"]["mantissa"].push_back({own.real(), own.imag()});
    }
  }
  summary["shape"] = entries.shape();
  summary["mantissa"] = mantissas;
  if (!summary.value("number", json()).is_null())
    summary["number"] = entries.shape().empty() ? mantissas.at(0) : json();
  summary["exp2"] = exp2 ? json(*exp2) : exponents;
  fmt::print("{}\n", summary.dump());
  return !mantissas.is_null();
}

// Returns the exponent to report, such that a file of plain numbers times 2^exp2 is the value.
std::optional<std::int64_t> save_as_asked(const ResultEntries& entries,
                                          const ResultOutput& output) {
  const Path& path = output.npy_file();
  if (!entries.has_sample_axis() && !output.value_file.empty() && can_share_exponent(entries, 0)) {
    save_entries(entries, 0, path);
    return 0;
  }
  const std::optional<std::int64_t> exp2 = shared_exponent(entries);
  if (path.empty()) return exp2;
  if (entries.has_sample_axis()) {
    save_sample_records(entries, path);
  } else if (exp2 && output.value_file.empty()) {
    save_entries(entries, exp2, path);
  } else {
    save_entries(entries, std::nullopt, path);
    print_failure(fmt::format("no double holds the value, so {} has records of mantissa and exp2",
                              path.string()));
  }
  return exp2;
}

ExitCode exit_code_of(const json& summary) {
  if (!summary.at("inexact").get<bool>()) return ExitCode::kSuccess;
  print_failure(summary.at("inexact_reason").get<std::string>());
  return ExitCode::kInexact;
}

}  // namespace

ReportedResult report_result(const json& summary, const Path& result_file,
                             const ResultOutput& output) {
  const File file = File::open(result_file);
  const bool has_environments = summary.at("environments") != 0;
  const bool is_copied = !output.environments_file.empty();
  if (is_copied) {
    if (!has_environments && summary.value("samples", json()).is_null())
      throw Refused("the job was not asked for --environments");
    save_copy(file, output.environments_file);
  }
  const ResultEntries entries(summary, file);
  if (entries.has_legend() && !is_copied) {
    throw Refused(
        "this job's readings are not yet its answer: fetch it in Python, with client.job(), which "
        "makes its means of them, or save them with --out-readings");
  }
  const std::optional<std::int64_t> exp2 = save_as_asked(entries, output);
  if (!output.low_parts_file.empty() && has_low_parts(summary)) {
    save_entries(entries.low_parts(), exp2, output.low_parts_file);
  } else if (!output.low_parts_file.empty()) {
    print_failure("the result has no low parts to save; ask for them with --precision wide");
  }
  const bool is_printed = output.format == Format::kJson ? print_json(summary, entries, exp2)
                                                         : print_text(summary, entries);
  if (output.format == Format::kText && !output.mantissa_file.empty() && exp2) {
    fmt::print("exp2: {}\n", *exp2);
  }
  const bool lacks_digits = has_low_parts(summary) && output.low_parts_file.empty();
  const bool has_value = output.npy_file().empty() ? is_printed : !lacks_digits;
  return {.code = exit_code_of(summary), .is_whole = is_copied || (has_value && !has_environments)};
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
