#include "execute/samples/records.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/file_chunks.h"
#include "execute/environments.h"

namespace harrow {
namespace {

// A record may exceed the memory, so it is handled in pieces of this size.
constexpr Bytes kPieceBytes = 64 * KiB;

constexpr std::uint8_t kIsExact = 1, kNothingCancels = 2, kNothingUnderflows = 4;

Checksum fingerprint_of(std::uint64_t sample, Bytes offset, std::span<const std::byte> piece) {
  return checksum(piece, sample << 32 | offset / kPieceBytes);
}

std::size_t count_outputs(const Plan& plan) {
  return 1 + plan.program.environments.size();
}

Bytes output_bytes(const Plan& plan, std::size_t output) {
  const double elements = count_elements(plan.network, axes_of_output(plan, output));
  return sizeof(OutputHead) +
         static_cast<Bytes>(elements) * size_of(in_double(plan.network.element));
}

std::vector<std::uint64_t> table_of(const Plan& plan) {
  std::vector<std::uint64_t> words;
  for (std::size_t output = 0; output < count_outputs(plan); ++output) {
    Indices axes = axes_of_output(plan, output);
    for (const IndexId index : plan.sampling->samples.indices) std::erase(axes, index);
    words.push_back(axes.size());
    for (const IndexId index : axes) words.push_back(plan.network.sizes[index]);
  }
  words.push_back(words.size());
  return words;
}

// Finds the worst verdict in the pieces of records, which come in order.
class Tally {
 public:
  explicit Tally(const Plan& plan) {
    const Samples& samples = plan.sampling->samples;
    worst_.assurance = Assurance::kBounded;
    worst_.precision = precision_of(plan);
    verdicts_ = {.shape = samples.shape, .axes = samples.output_axes};
    Bytes offset = sizeof(RecordHead);
    for (std::size_t output = 0; output < count_outputs(plan); ++output) {
      heads_.push_back(offset);
      offset += output_bytes(plan, output);
    }
  }

  void add(std::uint64_t sample, Bytes offset, std::span<const std::byte> piece) {
    if (offset == 0) add_head(sample, piece);
    const auto raise = [&](double& worst, Bytes place) {
      if (place - offset >= piece.size()) return;
      double error = 0;
      std::memcpy(&error, &piece[place - offset], sizeof error);
      worst = std::max(worst, error);
    };
    auto head = std::ranges::lower_bound(heads_, offset - std::min(offset, sizeof(OutputHead)));
    for (; head != heads_.end() && *head < offset + piece.size(); ++head) {
      raise(worst_.error_estimate, *head + offsetof(OutputHead, error_estimate));
      raise(worst_.log2_error, *head + offsetof(OutputHead, log2_error));
    }
  }

  Accuracy finish() && {
    worst_.samples = std::move(verdicts_);
    worst_.is_exact = (claims_ & kIsExact) != 0;
    worst_.may_cancel = (claims_ & kNothingCancels) == 0;
    worst_.may_underflow = (claims_ & kNothingUnderflows) == 0;
    return std::move(worst_);
  }

 private:
  void add_head(std::uint64_t sample, std::span<const std::byte> piece) {
    RecordHead head;
    std::memcpy(&head, piece.data(), sizeof head);
    worst_.assurance = std::min(worst_.assurance, Assurance{head.assurance});
    claims_ &= head.claims;
    const Inexactness cause{head.inexactness};
    if (cause == Inexactness::kNone || verdicts_.inexact++ > 0) return;
    worst_.inexactness = cause;
    verdicts_.first_inexact = sample;
  }

  std::vector<Bytes> heads_;  // Of the outputs, within a record.
  Accuracy worst_;
  SampleVerdicts verdicts_;
  std::uint8_t claims_ = UINT8_MAX;
};

}  // namespace

std::uint8_t claims_of(const Accuracy& accuracy) {
  return (accuracy.is_exact ? kIsExact : 0) | (accuracy.may_cancel ? 0 : kNothingCancels) |
         (accuracy.may_underflow ? 0 : kNothingUnderflows);
}

Bytes record_bytes(const Plan& plan) {
  Bytes bytes = sizeof(RecordHead);
  for (std::size_t output = 0; output < count_outputs(plan); ++output) {
    bytes += output_bytes(plan, output);
  }
  return bytes;
}

Bytes result_file_size(const Plan& plan) {
  if (!plan.sampling) return sum_file_size(plan, {0, plan.slices});
  return plan.sampling->samples.count() * record_bytes(plan) +
         table_of(plan).size() * sizeof(std::uint64_t);
}

Bytes task_sum_size(const Plan& plan, std::uint64_t task) {
  const SliceRange units = plan.units_of(task);
  return plan.has_whole_samples() ? (units.end - units.begin) * record_bytes(plan)
                                  : sum_file_size(plan, units);
}

RecordFile::RecordFile(const Plan& plan, SliceRange samples, File file)
    : plan_(plan), samples_(samples), record_bytes_(record_bytes(plan)), file_(std::move(file)) {}

Checksum RecordFile::write(std::uint64_t first_sample, std::span<const std::byte> records) {
  file_.write((first_sample - samples_.begin) * record_bytes_, records);
  Checksum sum = 0;
  for (auto sample = first_sample; !records.empty(); ++sample) {
    for (Bytes offset = 0; offset < record_bytes_; offset += kPieceBytes) {
      const Bytes size = std::min(kPieceBytes, record_bytes_ - offset);
      sum += fingerprint_of(sample, offset, records.subspan(offset, size));
    }
    records = records.subspan(record_bytes_);
  }
  return sum;
}

Checksum RecordFile::write(std::uint64_t sample, const ResultSummary& summary,
                           const Accuracy& accuracy, std::uint32_t runs, const Path& result_file) {
  Checksum sum = 0;
  Bytes written = 0;
  std::vector<std::byte> piece;
  const auto append = [&](const void* data, Bytes size) {
    for (const std::byte byte : std::span(static_cast<const std::byte*>(data), size)) {
      piece.push_back(byte);
      if (piece.size() < std::min(kPieceBytes, record_bytes_ - written)) continue;
      file_.write((sample - samples_.begin) * record_bytes_ + written, piece);
      sum += fingerprint_of(sample, written, piece);
      written += piece.size();
      piece.clear();
    }
  };
  const RecordHead head{.assurance = static_cast<std::uint8_t>(accuracy.assurance),
                        .inexactness = static_cast<std::uint8_t>(accuracy.inexactness),
                        .precision = static_cast<std::uint8_t>(accuracy.precision),
                        .claims = claims_of(accuracy),
                        .runs = runs};
  append(&head, sizeof head);
  const File result = File::open(result_file);
  for (std::size_t number = 0; number < summary.outputs(); ++number) {
    const ResultSummary& output = summary.output(number);
    OutputHead own{output.exp2, accuracy.error_estimate, accuracy.log2_error};
    if (summary.outputs() > 1) own = {output.exp2, output.error_estimate, output.log2_error};
    append(&own, sizeof own);
    visit_elements(output, result, [&](std::span<const Complex> elements) {
      for (const Complex& element : elements) append(&element, size_of(output.element));
    });
  }
  HARROW_CHECK(written == record_bytes_ && piece.empty());
  return sum;
}

void RecordFile::copy_from(const RecordFile& part) {
  const Bytes start = (part.samples_.begin - samples_.begin) * record_bytes_;
  for_each_chunk(part.file_, [&](Bytes offset, auto chunk) { file_.write(start + offset, chunk); });
}

void RecordFile::put_back(std::uint64_t sample, Bytes offset, std::span<const std::byte> bytes) {
  file_.write((sample - samples_.begin) * record_bytes_ + offset, bytes);
}

Checksum RecordFile::read(SliceRange some, const Visit& visit) const {
  const Bytes start = (some.begin - samples_.begin) * record_bytes_;
  const Bytes total = (some.end - some.begin) * record_bytes_;
  std::vector<std::byte> buffer;
  Bytes buffered_from = 0;
  Checksum sum = 0;
  for (Bytes done = 0; done < total;) {
    const Bytes offset = done % record_bytes_, size = std::min(kPieceBytes, record_bytes_ - offset);
    if (done + size > buffered_from + buffer.size()) {
      buffer.resize(std::min(kPieceBytes, total - done));
      buffered_from = done;
      file_.read(start + done, buffer);
    }
    const auto piece = std::span(buffer).subspan(done - buffered_from, size);
    const std::uint64_t sample = some.begin + done / record_bytes_;
    sum += fingerprint_of(sample, offset, piece);
    visit(sample, offset, piece);
    done += size;
  }
  return sum;
}

void RecordFile::read_through(Checksum fingerprint, const Visit& visit) const {
  const Bytes total = (samples_.end - samples_.begin) * record_bytes_;
  if (read(samples_, visit) != fingerprint || file_.size() != total) fail_as_damaged();
}

void RecordFile::fail_as_damaged() const {
  throw Corrupt("the disk has damaged the results of samples {} to {}", samples_.begin,
                samples_.end);
}

void RecordFile::check(Checksum fingerprint) const {
  read_through(fingerprint, [](auto...) {});
}

Conclusion RecordFile::finish(Checksum fingerprint) {
  const std::uint64_t count = plan_.sampling->samples.count();
  HARROW_CHECK((samples_ == SliceRange{0, count}));
  Tally tally(plan_);
  ChecksumStream whole;
  read_through(fingerprint, [&](std::uint64_t sample, Bytes offset, auto piece) {
    tally.add(sample, offset, piece);
    whole.add(piece);
  });
  const std::vector<std::uint64_t> table = table_of(plan_);
  file_.write(count * record_bytes_, std::as_bytes(std::span(table)));
  whole.add(std::as_bytes(std::span(table)));

  ResultSummary summary{.shape = {count}, .element = in_double(plan_.network.element)};
  for (const IndexId index : plan_.network.output) {
    summary.shape.push_back(plan_.network.sizes[index]);
  }
  summary.environments.resize(count_outputs(plan_) - 1);
  summary.checksum_of_records = whole.finish();
  return {std::move(summary), std::move(tally).finish()};
}

}  // namespace harrow
