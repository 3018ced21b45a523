// Whether the entries in `sector_phases` and `sector_gradients` say the same as the modes do, and
// whether each symmetric tensor is read as it was written.
#pragma once

#include <functional>
#include <map>

#include "plan/check/rules.h"

namespace harrow::plan_check {

// It is shown the operations in order. Their values must exist.
class SectorCheck {
 public:
  using ModesOn = std::function<Modes(const Indices&)>;

  SectorCheck(const Network& network, const Program& program, ModesOn modes_on)
      : network_(network), program_(program), modes_on_(std::move(modes_on)) {}

  // Whether the value has only its allowed entries.
  bool is_packed(ValueId value) const { return packed_.contains(value); }
  // Those that it would have if it were dense.
  Modes modes_of(ValueId packed) const;

  void check(const Phase& phase);
  void check(const Gradient& gradient);
  void check(const Copy& copy);

 private:
  struct Packed {
    SectorTensor tensor;
    SectorLegs sliced;
    Cut pieces, blocks;

    bool operator==(const Packed&) const = default;
  };

  Modes modes_of_legs(const auto& legs) const;
  void check_dense(const Value& value, const Modes& modes, const SectorLegs& legs,
                   const std::vector<std::uint32_t>& strides) const;
  void check_step(const SectorTensor& before, const SectorStep& step, const Absorb& absorb) const;
  void check_steps(const Phase& phase, const SectorRunShape& shape) const;
  void check_cut(const Cut& cut, const SectorTensor& tensor) const;
  void check_read(ValueId value, const Packed& expected) const;

  const Network& network_;
  const Program& program_;
  ModesOn modes_on_;
  std::map<ValueId, Packed> packed_;
};

}  // namespace harrow::plan_check
