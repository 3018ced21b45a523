// How many states of each sector are dealt to each part of a cut. See shape.h.
#pragma once

#include "tensor/sectors/shape.h"

namespace harrow::sectors {

// By sector of dealt_sectors().
using Hand = std::vector<std::uint32_t>;

class Hands {
 public:
  Hands(const ChargeTable& charges, const Cut& cut);

  const Sectors& sectors() const { return sectors_; }
  Hand of(std::uint32_t part) const;
  std::vector<Hand> distinct() const;

 private:
  Sectors sectors_;
  std::uint32_t parts_;
  std::vector<Hand> listed_;  // By part. Empty if the states simply go round.
};

}  // namespace harrow::sectors
