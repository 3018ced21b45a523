// Reads a result's file as the tensor that the user asked for, whether or not it ran as samples.
// That of a sweep is the list of its readings.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "base/element.h"
#include "base/file.h"
#include "execute/samples/records.h"

namespace harrow {

// How a sample's record begins (docs/formats/samples.md).
struct SampleHeads {
  RecordHead record = RecordHead();
  OutputHead value = OutputHead();
};

class ResultEntries {
 public:
  using Shape = std::vector<std::uint64_t>;
  // Without samples, `heads` has only the exponent.
  using Visit = std::function<void(Complex mantissa, const SampleHeads& heads)>;

  // `summary` is a job's "result" in the API. The file must outlive this.
  ResultEntries(const nlohmann::json& summary, const File& file);

  // Of a result that has them: its low parts, as if they were the mantissa.
  ResultEntries low_parts() const;

  bool is_real() const { return element_bytes_ == sizeof(double); }
  // Whether the samples' index is missing from the output. It is then the first axis of shape().
  bool has_sample_axis() const { return has_sample_axis_; }
  const Shape& shape() const { return shape_; }
  std::uint64_t count() const;
  // Whether they are readings that a legend has yet to make into an answer.
  bool has_legend() const { return has_legend_; }
  // So many of the first axes choose a sample. Along the others, entries share their heads.
  std::size_t choosing_axes() const { return choosing_axes_; }

  // Row-major over shape().
  void for_each(const Visit& visit) const;

 private:
  // Returns whether the file is a sweep's.
  bool find_readings(std::uint64_t outputs);
  void for_each_reading(const Visit& visit) const;

  const File& file_;
  Bytes start_ = 0, element_bytes_ = 0;
  std::int64_t exp2_ = 0;
  Shape shape_;
  bool has_sample_axis_ = false, has_legend_ = false;
  Bytes table_of_readings_ = 0;  // Where it begins, if there is one.
  std::size_t choosing_axes_ = 0;
  // By axis, in bytes: from record to record, and within one. One of the two is 0.
  Shape record_strides_, element_strides_;
};

}  // namespace harrow
