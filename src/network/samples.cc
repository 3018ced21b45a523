#include "network/samples.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "network/tunables.h"

namespace harrow {
namespace {

using Group = SampleReader::Group;
using Place = SampleReader::Place;

std::pair<std::vector<Group>, std::vector<Place>> group_leaves(const Network& network,
                                                               const Samples& samples) {
  std::vector<Group> groups;
  std::vector<Place> places;
  std::map<std::vector<std::uint32_t>, std::size_t> numbers;
  for (const Indices& axes : network.inputs) {
    std::vector<std::uint32_t> digits;
    for (std::uint32_t digit = 0; digit < samples.indices.size(); ++digit) {
      if (std::ranges::count(axes, samples.indices[digit]) > 0) digits.push_back(digit);
    }
    if (!samples.sorted) numbers.clear();
    const auto [entry, is_new] = numbers.try_emplace(digits, groups.size());
    if (is_new) groups.push_back({digits});
    const auto elements = static_cast<std::uint64_t>(count_elements(network, axes));
    places.push_back({entry->second, groups[entry->second].elements, elements});
    groups[entry->second].elements += elements;
  }
  return {std::move(groups), std::move(places)};
}

// Where one sample's elements lie in a leaf as it was unpacked: in rows that are contiguous.
class GivenLeaf {
 public:
  GivenLeaf(const Network& network, const Samples& samples, const Group& group, std::size_t leaf) {
    for (const std::uint32_t digit : group.digits | std::views::reverse) {
      of_samples_.push_back({samples.indices[digit], samples.shape[digit], 0});
    }
    std::uint64_t stride = 1;
    for (const IndexId index : network.inputs[leaf] | std::views::reverse) {
      if (const auto axis = std::ranges::find(of_samples_, index, &Axis::index);
          axis != of_samples_.end()) {
        axis->stride += stride;
        stride *= axis->size;
        continue;
      }
      if (stride == row_elements_) {
        row_elements_ *= network.sizes[index];
      } else {
        of_rows_.push_back({index, network.sizes[index], stride});
      }
      stride *= network.sizes[index];
    }
  }

  std::uint64_t row_elements() const { return row_elements_; }
  std::uint64_t start_of_row(std::uint64_t row) const { return offset(of_rows_, row); }
  std::uint64_t start_of_sample(std::uint64_t sample) const { return offset(of_samples_, sample); }

 private:
  struct Axis {
    IndexId index;
    std::uint64_t size, stride;
  };

  static std::uint64_t offset(const std::vector<Axis>& fastest_first, std::uint64_t number) {
    std::uint64_t sum = 0;
    for (const Axis& axis : fastest_first) {
      if (number < axis.size) return sum + number * axis.stride;
      sum += number % axis.size * axis.stride;
      number /= axis.size;
    }
    return sum;
  }

  std::uint64_t row_elements_ = 1;
  std::vector<Axis> of_rows_, of_samples_;
};

// Hands `take` the leaf's elements for some of its group's samples, each stretch with the sample's
// place among those and its own in the sample.
void read_samples(LeafReader& reader, std::size_t leaf, const GivenLeaf& given,
                  std::uint64_t elements, std::uint64_t first, std::uint64_t count,
                  const auto& take) {
  const std::uint64_t length = given.row_elements();
  std::span<const Complex> at_hand;
  std::uint64_t at_hand_from = 0;
  for (std::uint64_t row = 0; row * length < elements; ++row) {
    const std::uint64_t row_start = given.start_of_row(row);
    for (std::uint64_t sample = 0; sample < count; ++sample) {
      const std::uint64_t start = row_start + given.start_of_sample(first + sample);
      for (std::uint64_t done = 0; done < length;) {
        if (start + done - at_hand_from >= at_hand.size()) {
          at_hand_from = start + done;
          at_hand = reader.read(leaf, at_hand_from);
        }
        std::span<const Complex> some = at_hand.subspan(start + done - at_hand_from);
        some = some.first(std::min(some.size(), length - done));
        take(sample, row * length + done, some);
        done += some.size();
      }
    }
  }
}

}  // namespace

std::uint64_t Samples::count() const {
  return std::reduce(shape.begin(), shape.end(), std::uint64_t{1}, std::multiplies());
}

bool may_run_over_samples(const Network& network, IndexId index) {
  return network.sample_index &&
         (index == network.sample_index || std::ranges::count(network.output, index) > 0);
}

Samples take_samples(Network& network, const std::vector<std::uint32_t>& further_axes) {
  const IndexId named = std::exchange(network.sample_index, std::nullopt).value();
  Samples samples;
  if (std::ranges::count(network.output, named) == 0) samples.indices.push_back(named);
  for (std::uint32_t axis = 0; axis < network.output.size(); ++axis) {
    if (network.output[axis] != named && std::ranges::count(further_axes, axis) == 0) continue;
    samples.indices.push_back(network.output[axis]);
    samples.output_axes.push_back(axis);
  }
  if (const double count = count_elements(network, samples.indices); count > kMostSamples) {
    throw Refused("there are {:.0f} samples, and a job can have {}", count, kMostSamples);
  }
  for (const IndexId index : samples.indices) {
    samples.shape.push_back(std::exchange(network.sizes[index], 1));
    std::erase(network.output, index);
    std::erase(network.joint, index);
  }
  return samples;
}

bool needs_sorting(const Network& network, const Samples& samples) {
  return std::ranges::any_of(network.inputs, [&](const Indices& axes) {
    auto rest = axes.begin();
    for (const IndexId index : samples.indices) rest += rest != axes.end() && *rest == index;
    return std::find_first_of(rest, axes.end(), samples.indices.begin(), samples.indices.end()) !=
           axes.end();
  });
}

void sort_by_sample(const Network& network, const Samples& samples, const LeafFile& from,
                    const LeafFile& to, Bytes memory) {
  const auto [groups, places] = group_leaves(network, samples);
  std::vector<std::vector<std::size_t>> leaves(groups.size());
  for (std::size_t leaf = 0; leaf < places.size(); ++leaf) {
    leaves[places[leaf].group].push_back(leaf);
  }
  LeafReader reader(from);
  LeafWriter writer(to);
  for (std::size_t number = 0; number < groups.size(); ++number) {
    const Group& group = groups[number];
    std::uint64_t total = 1;
    for (const std::uint32_t digit : group.digits) total *= samples.shape[digit];
    const std::uint64_t at_once =
        std::clamp<std::uint64_t>(memory / sizeof(Complex) / group.elements, 1, total);
    // One sample at a time comes in the right order, and needs no buffer.
    std::vector<Complex> buffer(at_once > 1 ? at_once * group.elements : 0);
    for (std::uint64_t first = 0; first < total; first += at_once) {
      const std::uint64_t count = std::min(at_once, total - first);
      for (const std::size_t leaf : leaves[number]) {
        const Place place = places[leaf];
        const auto take = [&](std::uint64_t sample, std::uint64_t element, auto values) {
          if (buffer.empty()) return writer.append(values);
          Complex* target = &buffer[sample * group.elements + place.offset + element];
          for (const Complex value : values) *target++ = value;
        };
        read_samples(reader, leaf, GivenLeaf(network, samples, group, leaf), place.elements, first,
                     count, take);
      }
      if (!buffer.empty()) writer.append(std::span(buffer).first(count * group.elements));
    }
    writer.end_tensor();
  }
  writer.finish();
}

SampleReader::SampleReader(const LeafFile& leaf_file, const Network& network,
                           const Samples* samples)
    : reader_(leaf_file) {
  if (!samples) return;
  shape_ = samples->shape;
  std::tie(groups_, places_) = group_leaves(network, *samples);
  if (!samples->sorted) held_.resize(places_.size());
  if (reader_.tensors() != groups_.size()) {
    throw Corrupt("{} does not hold the plan's samples", leaf_file.path.string());
  }
}

const LentArray* SampleReader::lent(std::size_t leaf) const {
  if (places_.empty()) return reader_.lent(leaf);
  const bool has_all_digits = groups_[places_[leaf].group].digits.size() == shape_.size();
  return !held_.empty() && has_all_digits ? reader_.lent(leaf) : nullptr;
}

void SampleReader::forget() {
  reader_.forget();
  for (auto& [from, values] : held_) values.clear();
}

void SampleReader::select(std::uint64_t sample) {
  std::vector<std::uint64_t> values(shape_.size());
  for (std::size_t digit = shape_.size(); digit-- > 0; sample /= shape_[digit]) {
    values[digit] = sample % shape_[digit];
  }
  for (Group& group : groups_) {
    std::uint64_t own = 0;
    for (const std::uint32_t digit : group.digits) own = own * shape_[digit] + values[digit];
    group.selected = own * group.elements;
  }
}

std::span<const Complex> SampleReader::read(std::size_t leaf, std::uint64_t first) {
  if (places_.empty()) return reader_.read(leaf, first);
  const Place& place = places_[leaf];
  HARROW_CHECK(first < place.elements);
  const std::uint64_t element = groups_[place.group].selected + place.offset + first;
  std::span<const Complex> some;
  if (held_.empty() || place.elements >= kHeldElementsOfLeaf) {
    some = reader_.read(place.group, element);
  } else {
    auto& [from, values] = held_[leaf];
    if (element - from >= values.size()) {
      some = reader_.read(place.group, element);
      values.assign(some.begin(), some.begin() + std::min(some.size(), kHeldElementsOfLeaf));
      from = element;
    }
    some = std::span(values).subspan(element - from);
  }
  return some.first(std::min(some.size(), place.elements - first));
}

}  // namespace harrow
