// Caches small leaves from one slice to the next. A leaf has few sliced modes, and so only a few
// *forms*: one for each choice of their values. Once a form has been loaded, loading it again reads
// no file and allocates nothing.
#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "plan/geometry.h"
#include "tensor/magnitude.h"

namespace harrow {

class LeafCache {
 public:
  explicit LeafCache(Bytes room) : room_(room) {}

  void clear() { *this = LeafCache(room_); }

  // Makes room for all the forms of a leaf, if there is any left. It has the modes `own` of
  // `sliced`, and takes `size` in each slice.
  void admit(std::uint32_t leaf, const Modes& sliced, const Modes& own, Bytes size);

  // Returns false if this form of the leaf has not been stored.
  bool fetch(std::uint32_t leaf, std::uint64_t slice, Part& part) const;

  // Does nothing unless the leaf was admitted.
  void store(std::uint32_t leaf, std::uint64_t slice, const Part& part);

 private:
  struct Forms {
    Projection form_of_slice;
    Bytes size = 0;  // Of each form.
    std::vector<std::byte> values;
    std::vector<std::optional<Magnitude>> magnitudes;
  };

  std::unordered_map<std::uint32_t, Forms> leaves_;
  Bytes room_;
  Bytes bytes_ = 0;
};

}  // namespace harrow
