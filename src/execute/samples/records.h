// The result of a job of samples: a record for each, and then a table (docs/formats/samples.md).
// The sum of a task that takes whole samples is their records alone.
#pragma once

#include <span>

#include "execute/accuracy/accuracy.h"

namespace harrow {

struct RecordHead {
  std::uint8_t assurance = 0;
  std::uint8_t inexactness = 0;  // Of its worst output.
  std::uint8_t precision = 0;
  std::uint8_t claims = 0;  // See claims_of(). Those that hold for all its outputs.
  std::uint32_t runs = 0;
};

// What `accuracy` says is proved, as bits. Records of formats 7 to 9 have none.
std::uint8_t claims_of(const Accuracy& accuracy);

// Each output's elements follow one of these.
struct OutputHead {
  std::int64_t exp2 = 0;
  double error_estimate = 0;
  double log2_error = 0;
};

Bytes record_bytes(const Plan& plan);

// These two serve any plan, with samples or without. The first may overstate.
Bytes result_file_size(const Plan& plan);
Bytes task_sum_size(const Plan& plan, std::uint64_t task);

// A file of consecutive samples' records. Its *fingerprint* is the sum of those of the records,
// as they left memory.
class RecordFile {
 public:
  RecordFile(const Plan& plan, SliceRange samples, File file);

  // Threads may write different samples at once. These return the fingerprint of what they wrote.
  Checksum write(std::uint64_t first_sample, std::span<const std::byte> records);
  // From what conclude() has made of one sample.
  Checksum write(std::uint64_t sample, const ResultSummary& summary, const Accuracy& accuracy,
                 std::uint32_t runs, const Path& result_file);
  void copy_from(const RecordFile& part);
  // Bytes of saved records, which lie `offset` after the start of a sample's.
  void put_back(std::uint64_t sample, Bytes offset, std::span<const std::byte> bytes);

  SliceRange samples() const { return samples_; }

  // Shows some records piece by piece, and returns the fingerprint of what it read.
  using Visit = std::function<void(std::uint64_t sample, Bytes offset, std::span<const std::byte>)>;
  Checksum read(SliceRange some, const Visit& visit) const;

  // These throw Corrupt.
  void check(Checksum fingerprint) const;
  [[noreturn]] void fail_as_damaged() const;

  // Makes a file of all the samples into the job's result. The verdict is on the worst of them.
  Conclusion finish(Checksum fingerprint);

 private:
  void read_through(Checksum fingerprint, const Visit& visit) const;

  const Plan& plan_;
  const SliceRange samples_;
  const Bytes record_bytes_;
  File file_;
};

}  // namespace harrow
