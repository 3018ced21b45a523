// The split of a network's indices into modes, and which of those are sliced.
#pragma once

#include <vector>

#include "plan/index_factors.h"
#include "plan/plan.h"

namespace harrow::layout {

// Sizes and volumes are doubles in this folder, since a hopeless order's exceed 64 bits.
double elements_of(const Modes& modes);

class ModeTable {
 public:
  ModeTable(const Network& network, const Slicing& slicing);

  std::size_t size() const { return modes_.size(); }
  const Modes& sliced() const { return sliced_; }
  double slices() const { return elements_of(sliced_); }
  double open_slices() const { return open_slices_; }

  // The distinct unsliced modes of a tensor with these axes, slowest first.
  Modes modes_on(const Indices& axes) const;
  // The same for the sliced ones.
  Modes sliced_on(const Indices& axes) const;

  // A program with these modes and nothing else.
  Program empty_program() const;

 private:
  // An index's modes have consecutive ids, the sliced ones first.
  struct Span {
    std::uint32_t begin = 0;
    std::uint32_t unsliced = 0;
    std::uint32_t end = 0;
  };

  void add_index(IndexId index, std::uint64_t size, std::uint64_t sliced_factor);
  void append(Modes& modes, std::uint32_t begin, std::uint32_t end) const;

  std::vector<Span> spans_;  // By index.
  std::vector<ModeOrigin> origins_;
  Modes modes_;
  Modes sliced_;
  double open_slices_ = 1;
};

}  // namespace harrow::layout
