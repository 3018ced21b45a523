#include "execute/given_environments.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/codec.h"
#include "base/error.h"
#include "execute/tunables.h"
#include "network/norms/pull_back.h"
#include "network/norms/small_tensor.h"
#include "tensor/dither.h"

namespace harrow {
namespace {

// Gives the entries of one real output in turn. Those of a check are moved by a fraction of their
// last place, lest a difference of two be exactly zero.
class EntryStream {
 public:
  EntryStream(const File& file, const ResultSummary& output) : file_(file), output_(output) {}

  long double operator()() {
    if (next_ % kSumChunkElements == 0) {
      chunk_.resize(std::min(kSumChunkElements, output_.elements() - next_));
      read_elements(file_, output_.element, output_.first_element + next_, chunk_);
    }
    const long double entry = chunk_[next_++ % kSumChunkElements].real();
    if (!dither_.checks()) return entry;
    const long double drawn = static_cast<std::int64_t>(dither_.at(next_).seed) * 0x1p-63L;
    return entry + entry * drawn * 0x1p-53L;
  }

 private:
  const File& file_;
  const ResultSummary& output_;
  const Dither dither_ = thread_dither().at(output_.first_element);
  std::vector<Complex> chunk_;
  std::uint64_t next_ = 0;
};

// The same elements with the axes last to first.
std::vector<Complex> transposed(const std::vector<Complex>& elements,
                                const std::vector<std::uint64_t>& new_shape) {
  std::vector<std::int64_t> strides{1};
  for (const std::uint64_t size : new_shape) strides.push_back(strides.back() * size);
  std::vector<Complex> result;
  norms::Odometer place({new_shape.begin(), new_shape.end()});
  do {
    result.push_back(elements[place.offset(strides)]);
  } while (place.advance());
  return result;
}

// Scales the entries to about 1, and gives `output` their exponent and errors.
std::vector<Complex> levelled(const norms::PulledBack& pulled, const ResultSummary& site,
                              ResultSummary& output) {
  long double largest = 0;
  for (const auto entry : pulled.entries) largest = std::max(largest, std::abs(entry));
  const int shift = largest == 0 ? 0 : std::ilogb(largest);
  const long double scale = std::ldexp(1.0L, -shift);
  output.exp2 = largest == 0 ? 0 : site.exp2 + shift;
  output.running = {
      site.running.exp2 + shift,
      WideFactor{site.running.rounding * pulled.typical_gain}.in_units_of(shift),
      WideFactor{site.running.underflow * pulled.most_gain}.in_units_of(shift),
      WideFactor{pulled.rounding_bound}.in_units_of(shift + site.running.exp2 - site.exp2)};
  std::vector<Complex> elements;
  for (const auto entry : pulled.entries) elements.emplace_back(entry * scale);
  return elements;
}

}  // namespace

GivenEnvironments::GivenEnvironments(const Plan& plan, const Path& leaf_file)
    : given_(decode<Network>(plan.given_network)), leaves_({leaf_file, plan.leaf_identity}) {
  std::optional<norms::RealForm> form;
  if (leaves_.tensors() == plan.network.inputs.size() + given_.inputs.size()) {
    leaves_.skip(plan.network.inputs.size());
    form = norms::merged_form(given_, leaves_, norms::Purpose::kEnvironments,
                              std::numeric_limits<Bytes>::max());
  }
  if (!form || form->network.inputs != plan.network.inputs) {
    throw Corrupt("the plan is not for the real form of the network that it keeps");
  }
  recipes_ = std::move(form->recipes);
}

ResultSummary GivenEnvironments::turn_back(const ResultSummary& real, const Path& real_file,
                                           const Path& given_file) {
  const File source = File::open(real_file);
  File target = File::create(given_file);
  ResultSummary value{.exp2 = real.exp2, .running = real.running};
  const Complex number = EntryStream(source, real)();
  write_elements(target, 0, std::span(&number, 1), value);

  std::uint64_t elements = 1;
  for (const Indices& axes : given_.inputs) {
    ResultSummary& output = value.environments.emplace_back();
    for (const IndexId index : axes) output.shape.push_back(given_.sizes[index]);
    output.first_element = std::exchange(elements, elements + output.elements());
  }
  for (const ResultSummary& site : real.environments) {
    for (const norms::PulledBack& pulled :
         norms::pull_back(given_, leaves_, recipes_[site.leaf], EntryStream(source, site))) {
      ResultSummary& output = value.environments[pulled.tensor];
      output.leaf = site.leaf;
      std::vector<Complex> entries = levelled(pulled, site, output);
      if (std::ranges::binary_search(given_.reversed, pulled.tensor)) {
        std::ranges::reverse(output.shape);
        entries = transposed(entries, output.shape);
      }
      write_elements(target, output.first_element, entries, output);
    }
  }
  check_result_file(real, real_file);
  return value;
}

}  // namespace harrow
