// Reads leaves into values.
#pragma once

#include "execute/array_map.h"
#include "execute/context.h"
#include "network/leaf_file.h"

namespace harrow {

class Loader {
 public:
  Loader(Context& context, const Path& leaf_file);

  void load(const Load& load, std::uint64_t slice, Rounding rounding);

 private:
  Context& context_;
  LeafReader reader_;
  ModesByIndex modes_by_index_;
};

}  // namespace harrow
