#include "tensor/sectors/dense_pass.h"

#include "base/hang_detection/tick.h"
#include "tensor/noise.h"

namespace harrow::sectors {

DensePass::DensePass(const ChargeTable& charges, const SectorTensor& tensor,
                     std::vector<std::uint32_t> strides, Direction direction,
                     std::uint64_t output_elements)
    : strides_(std::move(strides)),
      to_sectors_(direction == Direction::kToSectors),
      output_elements_(output_elements) {
  std::vector<Basis> levels;
  for (const SectorLeg leg : tensor.legs) levels.push_back(charges.bases[leg.basis]);
  trellis_ = Trellis(charges.group, levels, {&tensor.total, 1});
}

Magnitude DensePass::execute(const PassData& data, Workers&) const {
  const UnderflowWatch watch;
  copy(data);
  if (!to_sectors_) return data.input.parts.front().magnitude;
  Magnitude magnitude = data.magnitude;
  if (watch.underflowed()) cover_underflow(data.element, data.output, output_elements_, magnitude);
  return magnitude;
}

void DensePass::copy(const PassData& data) const {
  visit_element(data.element, [&]<class T>(T) {
    T* const output = data.output.front().as<T>();
    std::fill_n(output, output_elements_, T());
    std::uint64_t stored = 0;
    const auto visit = [&](auto& self, std::size_t level, std::uint32_t node,
                           std::uint64_t dense) -> void {
      hang_detection::tick();
      if (level == strides_.size()) {
        if (to_sectors_) output[stored++] = data.input.at<T>(dense);
        if (!to_sectors_) output[dense] = data.input.parts.front().as<T>()[stored++];
      }
      for (const Trellis::Edge& edge : trellis_.edges_of(node)) {
        self(self, level + 1, edge.next, dense + std::uint64_t{edge.value} * strides_[level]);
      }
    };
    if (trellis_.nodes[0].states > 0) visit(visit, 0, 0, 0);
  });
}

}  // namespace harrow::sectors
