#include "execute/environments.h"

#include <algorithm>
#include <bit>

#include "base/hang_detection/tick.h"
#include "execute/wide/results.h"
#include "tensor/noise.h"

namespace harrow {

const Indices& axes_of_output(const Plan& plan, std::size_t output) {
  return output == 0 ? plan.network.output : plan.program.environments[output - 1];
}

OutputAdder::OutputAdder(const Plan& plan, const ModesByIndex& modes_by_index,
                         const SumLayout& layout, std::size_t output, const Value& value,
                         std::uint64_t slice)
    : layout_(layout),
      first_chunk_(layout.output_starts[output]),
      map_(plan, modes_by_index, axes_of_output(plan, output)),
      inner_(without(without(map_.modes(), plan.program.sliced), value.block_modes)),
      slice_start_(map_.locator(plan.program.sliced)(slice)),
      block_start_(map_.locator(value.block_modes)),
      target_(map_.locator(inner_)),
      source_(inner_, value.modes) {}

// Each chunk that the block reaches gets a term, with zeros for the elements of other blocks.
void OutputAdder::add(std::uint64_t block, ElementType type, const Part& part, RangeSum& sum,
                      bool imaginary) const {
  const Bytes size = size_of(type), stride = size_of(layout_.element);
  HARROW_CHECK((imaginary ? 2 : 1) * size <= stride);
  const ArrayMap::Place start = slice_start_ + block_start_(block);
  std::vector<std::byte> term(layout_.chunk_bytes());
  std::optional<std::uint64_t> chunk;
  const auto add_term = [&] {
    if (chunk) sum.add(first_chunk_ + *chunk, {term.data(), part.magnitude});
    std::ranges::fill(term, std::byte());
  };
  for (std::uint64_t number = 0, count = volume(inner_); number < count; ++number) {
    hang_detection::tick();
    const ArrayMap::Place place = target_(number);
    if (!map_.holds(start, place)) continue;
    const std::uint64_t offset = start.offset + place.offset;
    if (chunk != offset / layout_.chunk_elements) add_term();
    chunk = offset / layout_.chunk_elements;
    std::copy_n(part.data + source_(number) * size, size,
                &term[offset % layout_.chunk_elements * stride + (imaginary ? size : 0)]);
  }
  add_term();
}

ResultSummary write_outputs(const Plan& plan, const SumLayout& layout, RangeSum& total,
                            File& result) {
  const ElementType type = layout.element;
  std::vector<ResultSummary> summaries;
  summaries.reserve(layout.output_starts.size() - 1);
  std::vector<std::byte> scaled(layout.chunk_bytes());
  std::vector<Complex> elements;
  std::uint64_t written = 0, low_offset = 0;
  for (std::size_t output = 0; is_wide(type) && output + 1 < layout.output_starts.size(); ++output)
    low_offset +=
        static_cast<std::uint64_t>(count_elements(plan.network, axes_of_output(plan, output)));
  for (std::size_t output = 0; output + 1 < layout.output_starts.size(); ++output) {
    const std::uint64_t first = layout.output_starts[output],
                        end = layout.output_starts[output + 1];
    Magnitude whole = total.magnitude_of(first, end);
    ResultSummary summary{.element = in_double(type),
                          .exp2 = whole.largest == 0 ? 0 : whole.exp2,
                          .low_offset = low_offset,
                          .first_element = written};
    for (IndexId index : axes_of_output(plan, output)) {
      summary.shape.push_back(plan.network.sizes[index]);
    }
    if (output > 0) summary.leaf = output - 1;
    const std::uint64_t last = written + summary.elements();
    for (std::uint64_t chunk = first; chunk < end; ++chunk) {
      const Part& sum = total.read(chunk);
      const Part part{scaled.data(), sum.magnitude};
      std::copy_n(sum.data, scaled.size(), part.data);
      {
        // What is negligible here may not be once it is turned back: see given_environments.h.
        const UnderflowWatch watch;
        rescale(type, part, layout.chunk_elements, whole);
        if (watch.underflowed()) cover_underflow(type, {&part, 1}, layout.chunk_elements, whole);
      }
      elements.resize(std::min(layout.chunk_elements, last - written));
      if (is_wide(type)) {
        const std::size_t numbers = elements.size() * size_of(type) / sizeof(wide::Number);
        wide::write_numbers(result, written, {part.as<wide::Number>(), numbers}, summary);
      } else {
        for (std::size_t i = 0; i < elements.size(); ++i) {
          elements[i] = is_real(type) ? part.as<double>()[i] : part.as<Complex>()[i];
        }
        write_elements(result, written, elements, summary);
      }
      written += elements.size();
    }
    summary.running = running_errors(whole, summary.largest);
    wide::note_unmeasured(plan, summary);
    summaries.push_back(std::move(summary));
  }
  total.confirm_reads(total.fingerprint());
  ResultSummary value = std::move(summaries.front());
  summaries.erase(summaries.begin());
  value.environments = std::move(summaries);
  value.are_readings = !plan.program.readings.empty() || plan.program.krylov;
  value.legend = plan.program.legend;
  return value;
}

void append_output_table(const Path& result_file, std::span<const Accuracy> accuracies,
                         ResultSummary& summary) {
  std::vector<std::uint64_t> words;
  if (summary.are_readings) {
    for (const Accuracy& own : accuracies)
      words.push_back(static_cast<std::uint64_t>(own.inexactness));
    for (const double number : summary.legend)
      words.push_back(std::bit_cast<std::uint64_t>(number));
  }
  const std::size_t verdicts = words.size();
  for (std::size_t i = 0; i < summary.outputs(); ++i) {
    ResultSummary& output = i == 0 ? summary : summary.environments[i - 1];
    output.error_estimate = accuracies[i].error_estimate;
    output.log2_error = accuracies[i].log2_error;
    words.insert(words.end(),
                 {static_cast<std::uint64_t>(output.exp2),
                  std::bit_cast<std::uint64_t>(accuracies[i].error_estimate),
                  std::bit_cast<std::uint64_t>(accuracies[i].log2_error), output.shape.size()});
    words.insert(words.end(), output.shape.begin(), output.shape.end());
  }
  words.push_back(words.size() - verdicts);
  summary.table.assign(reinterpret_cast<const char*>(words.data()),
                       words.size() * sizeof(words[0]));
  File file = File::reopen(result_file);
  file.write(file.size(), bytes_of(summary.table));
}

}  // namespace harrow
