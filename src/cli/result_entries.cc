#include "cli/result_entries.h"

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>
#include <numeric>

#include "cli/tunables.h"

namespace harrow {
namespace {

std::uint64_t product_of(const ResultEntries::Shape& shape) {
  return std::reduce(shape.begin(), shape.end(), std::uint64_t{1}, std::multiplies());
}

// Of a reading, in the table of docs/formats/environments.md. The first is its exponent.
constexpr Bytes kWord = sizeof(std::uint64_t), kRowOfReading = 4 * kWord;

// Serves small reads that lie near each other with one read of the file.
class Window {
 public:
  explicit Window(const File& file) : file_(file), file_size_(file.size()) {}

  void read(Bytes offset, void* into, Bytes size) {
    if (offset < begin_ || offset + size > begin_ + bytes_.size()) {
      begin_ = offset;
      bytes_.resize(std::max(size, std::min(kResultWindow, file_size_ - offset)));
      file_.read(begin_, bytes_);
    }
    std::memcpy(into, &bytes_[offset - begin_], size);
  }

 private:
  const File& file_;
  Bytes file_size_, begin_ = 0;
  std::vector<std::byte> bytes_;
};

}  // namespace

ResultEntries::ResultEntries(const nlohmann::json& summary, const File& file)
    : file_(file),
      element_bytes_(summary.at("dtype") == "float64" ? sizeof(double) : sizeof(Complex)),
      exp2_(summary.at("exp2")) {
  Shape of_record = summary.at("shape"), of_samples, places;
  if (of_record.empty() && find_readings(summary.at("environments").get<std::uint64_t>() + 1))
    return;
  Bytes stride = 0;
  if (const auto samples = summary.value("samples", nlohmann::json()); !samples.is_null()) {
    of_record.erase(of_record.begin());
    samples.at("shape").get_to(of_samples);
    samples.at("axes").get_to(places);
    has_sample_axis_ = places.size() < of_samples.size();
    std::uint64_t table_words = 0;
    file.read(file.size() - sizeof table_words, std::as_writable_bytes(std::span(&table_words, 1)));
    stride = (file.size() - (table_words + 1) * sizeof table_words) / product_of(of_samples);
  }
  if (has_sample_axis_) {
    for (std::uint64_t& place : places) ++place;
    places.insert(places.begin(), 0);
  }

  shape_ = record_strides_ = element_strides_ = Shape(of_record.size() + of_samples.size());
  for (std::size_t index = places.size(); index-- > 0; stride *= of_samples[index]) {
    shape_.at(places[index]) = of_samples[index];
    record_strides_[places[index]] = stride;
    choosing_axes_ = std::max<std::size_t>(choosing_axes_, places[index] + 1);
  }
  stride = element_bytes_;
  for (std::size_t axis = shape_.size(), left = of_record.size(); axis-- > 0;) {
    if (record_strides_[axis] != 0) continue;
    shape_[axis] = of_record.at(--left);
    element_strides_[axis] = stride;
    stride *= shape_[axis];
  }
}

// The summary of an older job does not say its kind. But only a sweep has one number and one
// verdict for each output.
bool ResultEntries::find_readings(std::uint64_t outputs) {
  if (outputs == 1) return false;
  std::uint64_t words = 0;
  file_.read(file_.size() - kWord, std::as_writable_bytes(std::span(&words, 1)));
  if (words * kWord != outputs * kRowOfReading) return false;
  const Bytes table = file_.size() - (words + 1) * kWord;
  const Bytes end_of_verdicts = outputs * (element_bytes_ + kWord);
  if (table < end_of_verdicts) return false;
  shape_ = {outputs};
  table_of_readings_ = table;
  has_legend_ = table > end_of_verdicts;
  return true;
}

void ResultEntries::for_each_reading(const Visit& visit) const {
  Window of_table(file_), of_elements(file_);
  for (std::uint64_t reading = 0; reading < count(); ++reading) {
    const std::uint64_t output = (reading + 1) % count();  // The last reading comes first.
    SampleHeads heads;
    Complex mantissa;
    of_table.read(table_of_readings_ + output * kRowOfReading, &heads.value.exp2, kWord);
    of_elements.read(output * element_bytes_, &mantissa, element_bytes_);
    visit(mantissa, heads);
  }
}

ResultEntries ResultEntries::low_parts() const {
  ResultEntries low = *this;
  low.start_ = count() * element_bytes_;
  return low;
}

std::uint64_t ResultEntries::count() const {
  return product_of(shape_);
}

void ResultEntries::for_each(const Visit& visit) const {
  if (table_of_readings_ > 0) return for_each_reading(visit);
  const Bytes head_bytes = choosing_axes_ > 0 ? sizeof(SampleHeads) : 0;
  Window of_heads(file_), of_elements(file_);
  SampleHeads heads;
  heads.value.exp2 = exp2_;
  Shape position(shape_.size());
  Bytes record = 0, element = start_;
  for (std::uint64_t left = count(); left > 0; --left) {
    if (head_bytes > 0) of_heads.read(record, &heads, head_bytes);
    Complex mantissa;
    of_elements.read(record + head_bytes + element, &mantissa, element_bytes_);
    visit(mantissa, heads);
    for (std::size_t axis = shape_.size(); axis-- > 0;) {
      record += record_strides_[axis];
      element += element_strides_[axis];
      if (++position[axis] < shape_[axis]) break;
      position[axis] = 0;
      record -= record_strides_[axis] * shape_[axis];
      element -= element_strides_[axis] * shape_[axis];
    }
  }
}

}  // namespace harrow
