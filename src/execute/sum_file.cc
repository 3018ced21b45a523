#include "execute/sum_file.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/error.h"
#include "base/file_chunks.h"
#include "base/pages.h"
#include "base/scratch_volume.h"
#include "execute/accuracy/auditing.h"
#include "execute/array_map.h"
#include "execute/environments.h"
#include "execute/range_sum.h"
#include "execute/spare_threads.h"
#include "execute/tunables.h"
#include "execute/wide/results.h"
#include "tensor/dither.h"
#include "tensor/noise.h"

namespace harrow {
namespace {

// Returns how many ranges `total` then has. It makes `total` in any case.
std::uint64_t begin_total(const Plan& plan, const SumLayout& layout, TotalKeeper* keeper,
                          const Path& file, std::optional<RangeSum>& total) {
  const SliceRange all{0, plan.slices};
  total.emplace(layout, all, File::create(file));
  const std::optional<PartialTotal> kept = keeper ? keeper->find() : std::nullopt;
  if (!kept) return 0;
  try {
    RangeSum saved(layout, all, File::open(kept->file.path));
    const std::uint64_t chunks = layout.chunks_before(plan.range(kept->ranges - 1).end);
    for (std::uint64_t chunk = 0; chunk < chunks; ++chunk) total->restore(chunk, saved.read(chunk));
    if (total->fingerprint() != kept->file.fingerprint) throw Corrupt("it is another total");
    return kept->ranges;
  } catch (const Corrupt&) {
    return begin_total(plan, layout, nullptr, file, total);
  }
}

RangeSum add_ranges(const Plan& plan, const SumLayout& layout, const SumFiles& sums,
                    const Path& total_file) {
  std::optional<RangeSum> total;
  for (auto number = begin_total(plan, layout, sums.keeper.get(), total_file, total);
       number < plan.ranges(); ++number) {
    const SliceRange range = plan.range(number);
    const DitherScope of_range(plan.slices + number);
    const SumFile file = sums.of_range(number);
    RangeSum sum(layout, range, File::open(file.path));
    for (auto chunk = sum.first_chunk(); chunk < layout.chunks_before(range.end); ++chunk) {
      total->add(chunk, sum.read(chunk));
    }
    if (file.fingerprint) sum.confirm_reads(*file.fingerprint);
    if (!sums.keeper || !sums.keeper->wants(number + 1)) continue;
    total->flush();
    sums.keeper->keep({number + 1, {total_file, total->fingerprint()}});
  }
  return *std::move(total);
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
  // XXH3's mixing step, with its primes.
  const auto mix = [](double number, std::uint64_t key, std::uint64_t prime) {
    const __uint128_t product = __uint128_t{std::bit_cast<std::uint64_t>(number) ^ key} * prime;
    return static_cast<std::uint64_t>(product ^ (product >> 64));
  };
  std::uint64_t sum = 0;
  for (const Complex& element : elements) {
    const std::uint64_t key = ++first * 0x9E3779B185EBCA87;
    sum +=
        mix(element.real(), key, 0xC2B2AE3D27D4EB4F) + mix(element.imag(), key, 0x85EBCA77C2B2AE63);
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
// It does one `share` of the tiles, and notes their fingerprint and largest modulus in `summary`.
// Returns whether any element underflowed.
bool write_tiles(const SumLayout& layout, RangeSum& total, const Magnitude& whole,
                 const ArrayMap& map, bool in_pairs, ThreadShare share, File& result,
                 ResultSummary& summary) {
  const Modes row = row_modes(map);
  const Modes tile_chunks = without(row, layout.chunk);
  const Modes tile_rows = without(layout.chunk, row);
  const Modes tile_layout = followed_by(tile_chunks, layout.chunk);
  // In the result's order. Each further pass over it could send all its pages to the disk again.
  Modes tiles = without(layout.outer, row);
  std::ranges::stable_sort(tiles, std::greater(), [&](Mode mode) { return map.stride(mode); });

  const Projection first_chunk(tiles, layout.outer), next_chunk(tile_chunks, layout.outer);
  const Projection row_in_tile(tile_rows, tile_layout), element_in_tile(row, tile_layout);
  const ArrayMap::Locator tile_place = map.locator(tiles), row_place = map.locator(tile_rows),
                          element_place = map.locator(row);

  const ElementType type = layout.element;
  std::vector<std::byte> tile(volume(tile_layout) * size_of(type));
  std::vector<Complex> elements;
  std::vector<wide::Number> numbers;
  std::vector<std::uint64_t> places(volume(row));
  for (std::uint64_t j = 0; j < places.size(); ++j) places[j] = element_in_tile(j);
  bool underflowed = false;
  for (auto number = share.begin(volume(tiles)); number < share.end(volume(tiles)); ++number) {
    for (std::uint64_t i = 0; i < volume(tile_chunks); ++i) {
      const Part& chunk = total.read(first_chunk(number) + next_chunk(i));
      std::byte* target = &tile[i * layout.chunk_bytes()];
      std::copy_n(chunk.data, layout.chunk_bytes(), target);
      const UnderflowWatch watch;
      rescale(type, {target, chunk.magnitude}, layout.chunk_elements, whole);
      underflowed |= watch.underflowed();
    }
    for (std::uint64_t i = 0; i < volume(tile_rows); ++i) {
      const ArrayMap::Place start = tile_place(number) + row_place(i);
      std::uint64_t length = volume(row);  // Padding can only be at a row's end.
      while (length > 0 && !map.holds(start, element_place(length - 1))) --length;
      const Part source{&tile[row_in_tile(i) * size_of(type)]};
      if (is_wide(type)) {
        const std::uint64_t parts = is_real(type) ? 1 : 2;
        numbers.resize(length * parts);
        for (std::uint64_t j = 0; j < numbers.size(); ++j)
          numbers[j] = source.as<wide::Number>()[places[j / parts] * parts + j % parts];
        wide::write_numbers(result, start.offset, numbers, summary);
        continue;
      }
      elements.resize(length);
      for (std::uint64_t j = 0; j < length; ++j) {
        const std::uint64_t place = places[j];
        elements[j] = is_real(type) ? source.as<double>()[place] : source.as<Complex>()[place];
      }
      if (in_pairs) join_pairs(elements);
      write_elements(result, in_pairs ? start.offset / 2 : start.offset, elements, summary);
    }
  }
  return underflowed;
}

// From the sum of all slices.
ResultSummary write_result_once(const Plan& plan, const SumLayout& layout, const SumFile& sum,
                                File result) {
  const auto open_total = [&] { return RangeSum(layout, {0, plan.slices}, File::open(sum.path)); };
  RangeSum total = open_total();
  const std::uint64_t chunks = volume(layout.outer);
  const Bytes size = chunks * layout.chunk_bytes();
  std::mutex mutex;

  // The groups are the same for any number of threads, and so is the rounding of the estimate.
  constexpr std::uint64_t kMostGroups = 128;
  std::vector<Magnitude> groups(std::min(chunks, kMostGroups));
  SpareThreads::share_out(size, [&](ThreadShare share) {
    RangeSum own = open_total();
    for (auto number = share.begin(groups.size()); number < share.end(groups.size()); ++number) {
      const ThreadShare group{number, groups.size()};
      groups[number] = own.magnitude_of(group.begin(chunks), group.end(chunks));
    }
    const std::lock_guard lock(mutex);
    total.include_reads(own);
  });
  Magnitude whole = std::accumulate(groups.begin() + 1, groups.end(), groups.front(), joined);

  ResultSummary summary{.element = in_double(layout.element),
                        .exp2 = whole.largest == 0 ? 0 : whole.exp2};
  if (plan.complex_result != ComplexResult::kNone) summary.element = ElementType::kComplex128;
  for (IndexId index : plan.network.output) summary.shape.push_back(plan.network.sizes[index]);
  const bool in_pairs = plan.complex_result == ComplexResult::kBothParts;
  if (in_pairs) summary.shape.pop_back();
  if (is_wide(layout.element)) summary.low_offset = summary.elements();
  const Bytes result_size = (summary.elements() + summary.low_offset) * size_of(summary.element);
  if (size >= kHugePageBytes && !scratch::reserve_memory(result, result_size).empty()) {
    result.resize(result_size);
  }

  const ArrayMap map(plan, ModesByIndex(plan.program), plan.network.output);
  bool underflowed = false;
  SpareThreads::share_out(size, [&](ThreadShare share) {
    RangeSum own = open_total();
    ResultSummary part{.element = summary.element, .low_offset = summary.low_offset};
    const bool has_lost = write_tiles(layout, own, whole, map, in_pairs, share, result, part);
    const std::lock_guard lock(mutex);
    total.include_reads(own);
    underflowed |= has_lost;
    summary.fingerprint += part.fingerprint;
    summary.low_fingerprint += part.low_fingerprint;
    summary.largest = std::max(summary.largest, part.largest);
  });
  if (sum.fingerprint) total.confirm_reads(*sum.fingerprint);
  if (underflowed) note_underflow(whole);
  summary.running = running_errors(whole, summary.largest);
  wide::note_unmeasured(plan, summary);
  return summary;
}

ResultSummary write_result(const Plan& plan, const SumLayout& layout, const SumFile& sum,
                           const Path& result_file) {
  const auto write = [&] {
    return write_result_once(plan, layout, sum, File::create(result_file));
  };
  if (!layout.audited) return write();
  const ResultSummary first = write();
  ResultSummary second = write();
  if (first.fingerprint != second.fingerprint || first.exp2 != second.exp2) fail_repetition();
  return second;
}

// Returns the fingerprint of that share of the elements.
std::uint64_t visit_share(const ResultSummary& output, const File& file, ThreadShare share,
                          const std::function<void(std::span<const Complex>)>& visit) {
  const std::uint64_t end = share.end(output.elements());
  std::uint64_t fingerprint = 0;
  std::vector<Complex> elements;
  for (auto done = share.begin(output.elements()); done < end; done += elements.size()) {
    elements.resize(std::min(kSumChunkElements, end - done));
    read_elements(file, output.element, output.first_element + done, elements);
    fingerprint += fingerprint_of(elements, output.first_element + done);
    visit(elements);
  }
  return fingerprint;
}

void require_fingerprint(const ResultSummary& output, std::uint64_t fingerprint) {
  if (fingerprint == output.fingerprint) return;
  throw Corrupt("the disk has damaged a result of {} elements", output.elements());
}

// Beyond this shift a number is zero or infinite beside any double, which is all that matters.
long double shifted(long double number, std::int64_t shift) {
  constexpr std::int64_t kWidestShift = 4096;
  return std::ldexp(number, std::clamp(shift, -kWidestShift, kWidestShift));
}

// The square of largest_difference(), over a share of the elements.
long double largest_square(const ResultSummary& output, const Path& first_file,
                           std::span<const ScaledResult> others, const DistanceObserver& observe,
                           ThreadShare share) {
  using Wide = std::complex<long double>;
  const File first = File::open(first_file);
  std::vector<File> files;
  for (const ScaledResult& other : others) files.push_back(File::open(other.file));

  long double square = 0;
  std::vector<Complex> ours;
  std::vector<std::pair<Wide, std::vector<Complex>>> theirs;  // With their factors.
  for (const auto& [file, factor, phase] : others) {
    theirs.push_back({phase * shifted(factor.mantissa / others.size(), factor.exp2), {}});
  }
  const std::uint64_t end = share.end(output.elements());
  for (auto done = share.begin(output.elements()); done < end; done += ours.size()) {
    ours.resize(std::min(kSumChunkElements, end - done));
    read_elements(first, output.element, output.first_element + done, ours);
    for (std::size_t other = 0; other < others.size(); ++other) {
      theirs[other].second.resize(ours.size());
      read_elements(files[other], output.element, output.first_element + done,
                    theirs[other].second);
    }
    for (std::size_t i = 0; i < ours.size(); ++i) {
      long double real = ours[i].real(), imag = ours[i].imag();
      for (const auto& [scale, elements] : theirs) {
        real -= scale.real() * elements[i].real() - scale.imag() * elements[i].imag();
        imag -= scale.real() * elements[i].imag() + scale.imag() * elements[i].real();
      }
      long double own = real * real + imag * imag;
      if (std::isnan(own)) own = INFINITY;
      if (observe) observe(done + i, own);
      if (own > square) square = own;
    }
  }
  return square;
}

}  // namespace

std::uint64_t ResultSummary::elements() const {
  return std::reduce(shape.begin(), shape.end(), std::uint64_t{1}, std::multiplies());
}

void write_elements(File& file, std::uint64_t first, std::span<const Complex> from,
                    ResultSummary& summary) {
  for (const Complex element : from) {
    if (std::abs(element.real()) + std::abs(element.imag()) <= summary.largest) continue;
    summary.largest = std::max(summary.largest, std::abs(element));
  }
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
  require_fingerprint(output, visit_share(output, file, {}, visit));
}

void check_result_file(const ResultSummary& summary, const Path& result_file) {
  const File file = File::open(result_file);
  if (summary.checksum_of_records) {
    if (checksum_of(file) == summary.checksum_of_records) return;
    throw Corrupt("the disk has damaged the results of {} samples", summary.shape.front());
  }
  std::atomic<std::uint64_t> fingerprint = 0;
  SpareThreads::share_out(summary.elements() * sizeof(Complex), [&](ThreadShare share) {
    fingerprint += visit_share(summary, file, share, [](auto) {});
  });
  require_fingerprint(summary, fingerprint);
  if (summary.low_offset > 0) check_result_file(wide::low_parts_of(summary), result_file);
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
  if (plan.ranges() == 1 && !layout.has_environments() && !layout.outer.empty()) {
    return write_result(plan, layout, sums.of_range(0), result_file);
  }
  const TemporaryFolder scratch(std::filesystem::absolute(result_file).parent_path());
  const Path total_file = scratch.path() / "total";
  RangeSum total = add_ranges(plan, layout, sums, total_file);

  if (layout.has_environments()) {
    File result = File::create(result_file);
    return write_outputs(plan, layout, total, result);
  }
  total.flush();
  return write_result(plan, layout, {total_file, total.fingerprint()}, result_file);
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
  std::mutex mutex;
  long double square = 0;
  // An observer is for one thread.
  SpareThreads::share_out(
      observe ? 0 : output.elements() * sizeof(Complex), [&](ThreadShare share) {
        const long double own = largest_square(output, first_file, others, observe, share);
        const std::lock_guard lock(mutex);
        square = std::max(square, own);
      });
  return WideFactor{std::sqrt(square)}.in_units_of(0);
}

}  // namespace harrow
