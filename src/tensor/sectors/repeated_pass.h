// A pass that is done twice, to find a processor that miscalculates. See accuracy/auditing.h.
#pragma once

#include <functional>
#include <memory>

#include "tensor/guards/fold.h"
#include "tensor/passes/pass.h"

namespace harrow::sectors {

class RepeatedPass : public Pass {
 public:
  // `on_difference` is called if the two outputs, of so many elements, differ in any bit.
  RepeatedPass(std::unique_ptr<Pass> pass, std::uint64_t output_elements,
               std::function<void()> on_difference)
      : pass_(std::move(pass)),
        output_elements_(output_elements),
        on_difference_(std::move(on_difference)) {}

  Magnitude execute(const PassData& data, Workers& workers) const override {
    const Magnitude first = pass_->execute(data, workers);
    const Seal of_first = seal_output(data);
    const Magnitude second = pass_->execute(data, workers);
    if (first.exp2 != second.exp2 || of_first != seal_output(data)) on_difference_();
    return second;
  }

  Bytes table_bytes() const override { return sizeof(*this) + pass_->table_bytes(); }

 private:
  Seal seal_output(const PassData& data) const {
    const Bytes bytes = output_elements_ / data.output.size() * size_of(data.element);
    Seal seal;
    for (const Part& part : data.output) seal += seal_of(part, bytes);
    return seal;
  }

  std::unique_ptr<Pass> pass_;
  std::uint64_t output_elements_;
  std::function<void()> on_difference_;
};

}  // namespace harrow::sectors
