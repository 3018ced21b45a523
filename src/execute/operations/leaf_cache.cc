#include "execute/operations/leaf_cache.h"

#include <algorithm>

#include "execute/tunables.h"

namespace harrow {

void LeafCache::admit(std::uint32_t leaf, const Modes& sliced, const Modes& own, Bytes size) {
  constexpr Bytes kPerLeaf = 2 * sizeof(Forms), kPerMode = 2 * sizeof(std::uint64_t);
  const std::uint64_t forms = volume(own);
  const double bytes = static_cast<double>(forms) * (size + sizeof(std::optional<Magnitude>)) +
                       kPerLeaf + kPerMode * sliced.size();
  if (bytes > room_ / kCacheParts || bytes_ + bytes > room_ || leaves_.contains(leaf)) {
    return;
  }
  bytes_ += static_cast<Bytes>(bytes);
  leaves_[leaf] = {Projection(sliced, own), size, std::vector<std::byte>(forms * size),
                   std::vector<std::optional<Magnitude>>(forms)};
}

bool LeafCache::fetch(std::uint32_t leaf, std::uint64_t slice, Part& part) const {
  const auto found = leaves_.find(leaf);
  if (found == leaves_.end()) return false;
  const Forms& forms = found->second;
  const std::uint64_t form = forms.form_of_slice(slice);
  if (!forms.magnitudes[form]) return false;
  std::copy_n(&forms.values[form * forms.size], forms.size, part.data);
  part.magnitude = *forms.magnitudes[form];
  return true;
}

void LeafCache::store(std::uint32_t leaf, std::uint64_t slice, const Part& part) {
  const auto found = leaves_.find(leaf);
  if (found == leaves_.end()) return;
  Forms& forms = found->second;
  const std::uint64_t form = forms.form_of_slice(slice);
  std::copy_n(part.data, forms.size, &forms.values[form * forms.size]);
  forms.magnitudes[form] = part.magnitude;
}

}  // namespace harrow
