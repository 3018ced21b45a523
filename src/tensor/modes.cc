#include "tensor/modes.h"

namespace harrow {

Modes without(const Modes& modes, const Modes& others) {
  Modes result = modes;
  std::erase_if(result, [&](Mode mode) { return contains(others, mode); });
  return result;
}

Modes shared_with(const Modes& modes, const Modes& others) {
  Modes result = modes;
  std::erase_if(result, [&](Mode mode) { return !contains(others, mode); });
  return result;
}

Modes followed_by(Modes modes, const Modes& others) {
  modes.insert(modes.end(), others.begin(), others.end());
  return modes;
}

}  // namespace harrow
