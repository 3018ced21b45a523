#include "execute/sum_file.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/error.h"
#include "base/file_chunks.h"
#include "execute/array_map.h"
#include "execute/environments.h"
#include "execute/range_sum.h"
#include "execute/tunables.h"
#include "tensor/dither.h"
#include "tensor/noise.h"

namespace harrow {
namespace {

void add_ranges(const Plan& plan, const SumLayout& layout, const SumFiles& sums, RangeSum& total) {
  for (std::uint64_t number = 0; number < plan.ranges(); ++number) {
    const SliceRange range = plan.range(number);
    const DitherScope of_range(plan.slices + number);
    const SumFile file = sums(number);
    RangeSum sum(layout, range, File::open(file.path));
    for (auto chunk = sum.first_chunk(); chunk < layout.chunks_before(range.end); ++chunk) {
      total.add(chunk, layout.element, sum.read(chunk));
    }
    if (file.fingerprint) sum.confirm_reads(*file.fingerprint);
  }
}

// The last modes of the result, as far as they are contiguous in its file.
Modes row_modes(const ArrayMap& map) {
  Modes row;
  for (auto mode = map.modes().rbegin(); mode != map.modes().rend(); ++mode) {
    if (map.stride(*mode) != volume(row) || volume(row) * mode->size > kResultRowElements) break;
    row.insert(row.begin(), *mode);
  }
  return row;
}

// A sum over elements, since a result is not written in order.
std::uint64_t fingerprint_of(std::span<const Complex> elements, std::uint64_t first) {
  std::uint64_t sum = 0;
  for (const Complex& element : elements) {
    sum += checksum(std::as_bytes(std::span(&element, 1)), first++);
  }
  return sum;
}

// Makes each two real numbers the parts of one complex number.
void join_pairs(std::vector<Complex>& elements) {
  for (std::size_t pair = 0; pair < elements.size() / 2; ++pair) {
    elements[pair] = {elements[2 * pair].real(), elements[2 * pair + 1].real()};
  }
  elements.resize(elements.size() / 2);
}

// A transpose on disk: reads whole chunks and writes whole rows, through a tile that has both.
// Notes the fingerprint and the largest modulus in `summary`, and any underflow in `whole`.
void write_result(const SumLayout& layout, RangeSum& total, Magnitude& whole, const ArrayMap& map,
                  bool in_pairs, File& result, ResultSummary& summary) {
  const Modes row = row_modes(map);
  const Modes tile_chunks = without(row, layout.chunk);
  const Modes tile_rows = without(layout.chunk, row);
  const Modes tile_layout = followed_by(tile_chunks, layout.chunk);
  const Modes tiles = without(layout.outer, row);

  const Projection first_chunk(tiles, layout.outer), next_chunk(tile_chunks, layout.outer);
  const Projection row_in_tile(tile_rows, tile_layout), element_in_tile(row, tile_layout);
  const ArrayMap::Locator tile_place = map.locator(tiles), row_place = map.locator(tile_rows),
                          element_place = map.locator(row);

  const ElementType type = layout.element;
  std::vector<std::byte> tile(volume(tile_layout) * size_of(type));
  std::vector<Complex> elements;
  for (std::uint64_t number = 0; number < volume(tiles); ++number) {
    for (std::uint64_t i = 0; i < volume(tile_chunks); ++i) {
      const Part& chunk = total.read(first_chunk(number) + next_chunk(i));
      std::byte* target = &tile[i * layout.chunk_bytes()];
      std::copy_n(chunk.data, layout.chunk_bytes(), target);
      const UnderflowWatch watch(type);
      rescale(type, {target, chunk.magnitude}, layout.chunk_elements, whole);
      if (watch.underflowed()) note_underflow(type, whole);
    }
    for (std::uint64_t i = 0; i < volume(tile_rows); ++i) {
      const ArrayMap::Place start = tile_place(number) + row_place(i);
      std::uint64_t length = volume(row);  // Padding can only be at a row's end.
      while (length > 0 && !map.holds(start, element_place(length - 1))) --length;
      elements.resize(length);
      const Part source{&tile[row_in_tile(i) * size_of(type)]};
      for (std::uint64_t j = 0; j < length; ++j) {
        const std::uint64_t place = element_in_tile(j);
        elements[j] = is_real(type) ? source.as<double>()[place] : source.as<Complex>()[place];
      }
      if (in_pairs) join_pairs(elements);
      write_elements(result, in_pairs ? start.offset / 2 : start.offset, elements, summary);
    }
  }
}

// Beyond this shift a number is zero or infinite beside any double, which is all that matters.
long double shifted(long double number, std::int64_t shift) {
  constexpr std::int64_t kWidestShift = 4096;
  return std::ldexp(number, std::clamp(shift, -kWidestShift, kWidestShift));
}

}  // namespace

std::uint64_t ResultSummary::elements() const {
  return std::reduce(shape.begin(), shape.end(), std::uint64_t{1}, std::multiplies());
}

void write_elements(File& file, std::uint64_t first, std::span<const Complex> from,
                    ResultSummary& summary) {
  for (Complex element : from) summary.largest = std::max(summary.largest, std::abs(element));
  summary.fingerprint += fingerprint_of(from, first);
  if (!is_real(summary.element)) return file.write(first * sizeof(Complex), std::as_bytes(from));
  std::vector<double> reals(from.size());
  std::ranges::transform(from, reals.begin(), [](Complex value) { return value.real(); });
  file.write(first * sizeof(double), std::as_bytes(std::span(reals)));
}

void read_elements(const File& file, ElementType type, std::uint64_t first,
                   std::span<Complex> into) {
  if (!is_real(type)) return file.read(first * sizeof(Complex), std::as_writable_bytes(into));
  std::vector<double> reals(into.size());
  file.read(first * sizeof(double), std::as_writable_bytes(std::span(reals)));
  std::ranges::copy(reals, into.begin());
}

Bytes sum_file_size(const Plan& plan, SliceRange range) {
  const SumLayout layout(plan);
  return (layout.chunks_before(range.end) - layout.first_chunk(range.begin)) *
         layout.record_bytes();
}

void check_sum_file(const Plan& plan, SliceRange range, const SumFile& sum_file) {
  const SumLayout layout(plan);
  RangeSum sum(layout, range, File::open(sum_file.path));
  for (auto chunk = sum.first_chunk(); chunk < layout.chunks_before(range.end); ++chunk) {
    sum.read(chunk);
  }
  if (sum_file.fingerprint) sum.confirm_reads(*sum_file.fingerprint);
}

void visit_elements(const ResultSummary& output, const File& file,
                    const std::function<void(std::span<const Complex>)>& visit) {
  const std::uint64_t count = output.elements();
  std::uint64_t fingerprint = 0;
  std::vector<Complex> elements;
  for (std::uint64_t done = 0; done < count; done += elements.size()) {
    elements.resize(std::min(kSumChunkElements, count - done));
    read_elements(file, output.element, output.first_element + done, elements);
    fingerprint += fingerprint_of(elements, output.first_element + done);
    visit(elements);
  }
  if (fingerprint != output.fingerprint) {
    throw Corrupt("the disk has damaged a result of {} elements", count);
  }
}

void check_result_file(const ResultSummary& summary, const Path& result_file) {
  const File file = File::open(result_file);
  if (summary.checksum_of_records) {
    if (checksum_of(file) == summary.checksum_of_records) return;
    throw Corrupt("the disk has damaged the results of {} samples", summary.shape.front());
  }
  visit_elements(summary, file, [](auto) {});
  std::string table(std::min<Bytes>(summary.table.size(), file.size()), '\0');
  file.read(file.size() - table.size(), std::as_writable_bytes(std::span(table)));
  if (table != summary.table) {
    throw Corrupt("the disk has damaged a result of {} elements", summary.elements());
  }
  for (const ResultSummary& environment : summary.environments)
    check_result_file(environment, result_file);
}

std::optional<Complex> read_number(const ResultSummary& summary, const Path& result_file) {
  if (!summary.shape.empty()) return std::nullopt;
  Complex number;
  read_elements(File::open(result_file), summary.element, summary.first_element, {&number, 1});
  if (fingerprint_of({&number, 1}, summary.first_element) != summary.fingerprint) {
    throw Corrupt("the disk has damaged a result's value");
  }
  return number;
}

ResultSummary assemble_result(const Plan& plan, const SumFiles& sums, const Path& result_file) {
  const SumLayout layout(plan);
  const TemporaryFolder scratch(std::filesystem::absolute(result_file).parent_path());
  RangeSum total(layout, {0, plan.slices}, File::create(scratch.path() / "total"));
  add_ranges(plan, layout, sums, total);

  File result = File::create(result_file);
  if (layout.has_environments()) return write_outputs(plan, layout, total, result);
  Magnitude whole = total.magnitude_of(0, volume(layout.outer));
  const ArrayMap map(plan, ModesByIndex(plan.program), plan.network.output);
  ResultSummary summary{.element = layout.element, .exp2 = whole.largest == 0 ? 0 : whole.exp2};
  if (plan.complex_result != ComplexResult::kNone) summary.element = ElementType::kComplex128;
  const bool in_pairs = plan.complex_result == ComplexResult::kBothParts;
  write_result(layout, total, whole, map, in_pairs, result, summary);
  total.confirm_reads(total.fingerprint());
  summary.running = running_errors(whole, summary.largest);
  for (IndexId index : plan.network.output) summary.shape.push_back(plan.network.sizes[index]);
  if (in_pairs) summary.shape.pop_back();
  return summary;
}

double WideFactor::in_units_of(std::int64_t unit_exp2) const {
  if (mantissa == 0) return 0;
  return std::max<double>(shifted(mantissa, exp2 - unit_exp2), std::numeric_limits<double>::min());
}

void scale_result(const ScaledResult& result, ResultSummary& summary) {
  File file = File::reopen(result.file);
  visit_elements(summary, file, [](auto) {});
  const std::complex<long double> factor = result.phase * result.factor.mantissa;
  summary.largest = 0;
  summary.fingerprint = 0;
  summary.exp2 += result.factor.exp2;
  summary.running.exp2 += result.factor.exp2;
  std::vector<Complex> elements;
  for (std::uint64_t done = 0; done < summary.elements(); done += elements.size()) {
    elements.resize(std::min(kSumChunkElements, summary.elements() - done));
    read_elements(file, summary.element, summary.first_element + done, elements);
    for (Complex& one : elements) one = Complex(factor * std::complex<long double>(one));
    write_elements(file, summary.first_element + done, elements, summary);
  }
}

double largest_difference(const ResultSummary& output, const Path& first_file,
                          std::span<const ScaledResult> others, const DistanceObserver& observe) {
  using Wide = std::complex<long double>;
  const File first = File::open(first_file);
  std::vector<File> files;
  for (const ScaledResult& other : others) files.push_back(File::open(other.file));

  long double square = 0;
  std::vector<Complex> read;
  const std::uint64_t elements = output.elements();
  for (std::uint64_t done = 0; done < elements; done += read.size()) {
    read.resize(std::min(kSumChunkElements, elements - done));
    read_elements(first, output.element, output.first_element + done, read);
    std::vector<Wide> differences(read.begin(), read.end());
    for (std::size_t other = 0; other < others.size(); ++other) {
      const WideFactor& factor = others[other].factor;
      const Wide scale =
          others[other].phase * shifted(factor.mantissa / others.size(), factor.exp2);
      read_elements(files[other], output.element, output.first_element + done, read);
      for (std::size_t i = 0; i < read.size(); ++i) differences[i] -= scale * Wide(read[i]);
    }
    for (std::size_t i = 0; i < differences.size(); ++i) {
      const Wide difference = differences[i];
      long double own =
          difference.real() * difference.real() + difference.imag() * difference.imag();
      if (std::isnan(own)) own = INFINITY;
      if (observe) observe(done + i, own);
      square = std::max(square, own);
    }
  }
  return WideFactor{std::sqrt(square)}.in_units_of(0);
}

}  // namespace harrow
