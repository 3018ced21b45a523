// The pass that begins or ends a program in sectors. It copies between a dense array and the
// allowed entries.
#pragma once

#include "tensor/passes/pass.h"
#include "tensor/sectors/trellis.h"

namespace harrow::sectors {

class DensePass : public Pass {
 public:
  enum class Direction { kToSectors, kToDense };

  // Zeros fill the output up to `output_elements`.
  DensePass(const ChargeTable& charges, const SectorTensor& tensor,
            std::vector<std::uint32_t> strides, Direction direction, std::uint64_t output_elements);

  // Towards the sectors it scales to the source's exponent. The other way it changes no number.
  Magnitude execute(const PassData& data, Workers& workers) const override;

  Bytes table_bytes() const override { return sizeof(*this) + trellis_.heap_bytes(); }

 private:
  void copy(const PassData& data) const;

  Trellis trellis_;
  std::vector<std::uint32_t> strides_;
  bool to_sectors_;
  std::uint64_t output_elements_;
};

}  // namespace harrow::sectors
