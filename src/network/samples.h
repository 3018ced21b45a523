// Many sets of values for one structure. Each set, a *sample*, is contracted and judged by itself.
//
// As given, the samples lie along ordinary indices. take_samples() shrinks those to size 1, which
// leaves the network of one sample, with the same tensors and the same numbers for its indices.
#pragma once

#include <optional>

#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow {

struct Samples {
  Indices indices;                   // Samples are numbered row-major over these,
  std::vector<std::uint64_t> shape;  // which had these sizes.
  // Their places in the given output. The first index may have had none, and is then left out.
  std::vector<std::uint32_t> output_axes;
  bool sorted = true;  // Or else the leaves stay as they were unpacked: see needs_sorting().

  std::uint64_t count() const;
};

// Whether take_samples() may take this index. No rewriting of the network may touch such a one.
bool may_run_over_samples(const Network& network, IndexId index);

// The samples run over the network's `sample_index`, and over these axes of its output. Throws
// Refused if they are too many.
Samples take_samples(Network& network, const std::vector<std::uint32_t>& further_axes);

// False if each sample of each leaf is one stretch already. Sorting then only serves nodes that
// fetch a part of the file.
bool needs_sorting(const Network& network, const Samples& samples);

// Rewrites the leaves as they were unpacked, so that consecutive samples lie together. Leaves that
// have the same sample indices form a group, which is one tensor of the new file: sample after
// sample, and in each, leaf after leaf. `network` is that of one sample.
void sort_by_sample(const Network& network, const Samples& samples, const LeafFile& from,
                    const LeafFile& to, Bytes memory);

// So many elements of each leaf are kept at hand, if the file is not sorted.
inline constexpr std::size_t kHeldElementsOfLeaf = 128;

// Reads a file of samples as if it held one sample's leaves. With no samples it reads an ordinary
// one.
class SampleReader {
 public:
  SampleReader(const LeafFile& leaf_file, const Network& network, const Samples* samples);

  void select(std::uint64_t sample);
  void forget();  // What it has at hand.
  bool is_shared(std::size_t leaf) const { return groups_[places_[leaf].group].digits.empty(); }

  // As those of LeafReader.
  std::size_t tensors() const { return places_.empty() ? reader_.tensors() : places_.size(); }
  std::uint64_t elements(std::size_t leaf) const {
    return places_.empty() ? reader_.elements(leaf) : places_[leaf].elements;
  }
  std::span<const Complex> read(std::size_t leaf, std::uint64_t first);

  // The leaf's values in all samples, one after another, if they are lent. Otherwise null.
  const LentArray* lent(std::size_t leaf) const;

  struct Group {
    std::vector<std::uint32_t> digits;  // Which of the sample indices its leaves have.
    std::uint64_t elements = 0;         // Of one sample.
    std::uint64_t selected = 0;         // Where that sample starts.
  };
  struct Place {
    std::size_t group = 0;
    std::uint64_t offset = 0;  // Within a sample.
    std::uint64_t elements = 0;
  };

 private:
  LeafReader reader_;
  std::vector<std::uint64_t> shape_;
  std::vector<Group> groups_;
  std::vector<Place> places_;  // By leaf.
  // Likewise: an element's number, and those from there on.
  std::vector<std::pair<std::uint64_t, std::vector<Complex>>> held_;
};

}  // namespace harrow
