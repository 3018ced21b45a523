// The sum of a range of slices, in a file (docs/formats/sum.md), and the result that all ranges
// make. Both may exceed a node's memory, so they are handled a chunk at a time. A scalar's sum file
// is about 100 bytes.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/file.h"
#include "plan/plan.h"
#include "tensor/magnitude.h"

namespace harrow {

struct ResultSummary {
  std::vector<std::uint64_t> shape;
  ElementType element = ElementType::kComplex128;
  std::int64_t exp2 = 0;
  double largest = 0;  // Of the mantissa's moduli.
  RunningErrors running;
  std::uint64_t fingerprint = 0;  // Of the elements, as they left memory.
  // Of a wide run: so many elements after each lies its low part. See wide/results.h.
  std::uint64_t low_offset = 0, low_fingerprint = 0;

  // For a job with environments (environments.h), whose result file holds more than the value.
  std::uint64_t first_element = 0;
  std::uint32_t leaf = 0;  // Of an environment: the plan's leaf that it leaves out.
  std::vector<ResultSummary> environments;
  bool are_readings = false;   // If so, those are a sweep's earlier readings, and have no leaf.
  std::vector<double> legend;  // See Program::legend.
  std::string table;
  double error_estimate = 0, log2_error = 0;  // This output's, as in that table.

  // For a job of samples (samples/records.h), in place of the fingerprint: of the whole file.
  std::optional<Checksum> checksum_of_records;

  std::uint64_t elements() const;
  std::size_t outputs() const { return 1 + environments.size(); }
  const ResultSummary& output(std::size_t number) const {
    return number == 0 ? *this : environments[number - 1];
  }
};

Bytes sum_file_size(const Plan& plan, SliceRange range);

struct SumFile {
  Path path;
  std::optional<Checksum> fingerprint;  // As Executor::run() gave it. Only tests do without.
};

// These read a file through, and throw Corrupt unless it is as it was last written.
void check_sum_file(const Plan& plan, SliceRange range, const SumFile& sum_file);
void check_result_file(const ResultSummary& summary, const Path& result_file);

// Hands over one output's elements in order. Throws Corrupt after the last, unless all were sound.
void visit_elements(const ResultSummary& output, const File& file,
                    const std::function<void(std::span<const Complex>)>& visit);

// The mantissa, if the shape is empty. Throws Corrupt unless it is as it was written.
std::optional<Complex> read_number(const ResultSummary& summary, const Path& result_file);

// The total of a run's first ranges, as a sum file of all slices that ends with their last chunk.
struct PartialTotal {
  std::uint64_t ranges = 0;
  SumFile file;
};

// Saves a run's total as it grows, so that the adding can go on from there after a failure.
class TotalKeeper {
 public:
  virtual ~TotalKeeper() = default;

  // Its file need last only until a sum is asked for. One that is damaged is disregarded.
  virtual std::optional<PartialTotal> find() = 0;
  // Is asked after each range.
  virtual bool wants(std::uint64_t ranges) = 0;
  virtual void keep(const PartialTotal& total) = 0;
};

// The content of each range's sum file, by range number. Each is asked for at most once, in order,
// and need last only until the next call.
struct SumFiles {
  template <std::invocable<std::uint64_t> OfRange>
  SumFiles(OfRange function) : of_range(std::move(function)) {}  // NOLINT(*-explicit-constructor)

  std::function<SumFile(std::uint64_t range)> of_range;
  std::shared_ptr<TotalKeeper> keeper;  // It changes no bit of the result.
};

// Adds the ranges in their fixed order, and writes the mantissa to `result_file` as row-major
// doubles, real or complex as the network is. Holds about 2 MiB, and uses the folder of
// `result_file` for scratch files. Throws Corrupt if a sum file is damaged or is not that of its
// range.
ResultSummary assemble_result(const Plan& plan, const SumFiles& sums, const Path& result_file);

// Elements of a result file, from `first` on, as complex numbers whichever type it holds.
void read_elements(const File& file, ElementType type, std::uint64_t first,
                   std::span<Complex> into);

// Writes some, in the type of `summary`, and notes their fingerprint and largest modulus there.
void write_elements(File& file, std::uint64_t first, std::span<const Complex> from,
                    ResultSummary& summary);

// mantissa * 2^exp2, with more digits than a result has.
struct WideFactor {
  long double mantissa = 1;
  std::int64_t exp2 = 0;

  // Over 2^unit_exp2. It is zero only if the mantissa is.
  double in_units_of(std::int64_t unit_exp2) const;
};

struct ScaledResult {
  Path file;
  WideFactor factor;
  std::complex<long double> phase = 1;
};

// Multiplies one output of a result by these factors, in place.
void scale_result(const ScaledResult& result, ResultSummary& summary);

// Is told the square of each element's distance.
using DistanceObserver = std::function<void(std::uint64_t element, long double square)>;

// The largest modulus of the first result minus the mean of the others, for one output of a plan.
// It is zero only if those are equal.
double largest_difference(const ResultSummary& output, const Path& first_file,
                          std::span<const ScaledResult> others,
                          const DistanceObserver& observe = {});

}  // namespace harrow
