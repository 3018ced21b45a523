// Rewrites a complex network that has a ket and its exact conjugate as a real network of the same
// value, whose intermediates take half the bytes (arXiv:2410.11596;
// journal/decisions/real-norms.md).
//
// Each ket is merged with its bra into a site (mirror.h, sites.h), and each bond of size D with its
// image into one of size D^2. A site is then a Hermitian matrix, and so is every product of sites.
// In a basis of Hermitian matrices they are all real (site_entries.h).
//
// Two things stay complex: a site with an operator that is not Hermitian, and the matrix that turns
// an open bond back into the user's two indices. Each is written as two real tensors, and they are
// chained by indices of size 2 that carry a real and an imaginary part, as a + ib acts on (re, im)
// by [[a, -b], [b, a]]. The chain's last index is open. For <S+ S->:
//
//     o---o---o---o---o          o  a real site
//     |   |   |   |   |          +  a complex one
//     o---+---o---+---o          .  the chain
//          ........... (re, im)
//
// Merged sites are costly where bonds are large: parted_form.h then takes them apart again.
//
// The new leaves are the only numbers that this rounds. Each is computed to well beyond its own
// last bit, and then rounded up or down at random. So the errors are independent, also between
// equal sites, and smaller than the moves by which a later run measures the effect of such errors.
#pragma once

#include <optional>
#include <vector>

#include "network/norms/site_entries.h"

namespace harrow {
struct Symmetry;
}

namespace harrow::norms {

// A leaf's place on a chain, and so what it holds for each complex entry a + ib.
enum class Link {
  kNone,    // It is real, and holds a.
  kFirst,   // (a, b), along the index to the next leaf.
  kMiddle,  // [[a, b], [-b, a]], along the indices to the previous leaf and to the next.
  kLast,    // (a, -b), along the index to the previous leaf: the chain's product is real.
};

// A bond's change of basis, or one of its two factors (parted_form.h), and the legs of each.
enum class Change {
  kWhole,        // The bond, the index and its image.
  kWithinClass,  // The bond and the image.
  kOfClass,  // The class, the index and its image. It is 1 where the first is the others' class.
};

// How the values of one real leaf are made. Its axes are its legs, and then those of a chain.
struct Recipe {
  std::optional<Site> site;  // None if it is a `change`.
  std::vector<Leg> legs;
  // By leg. Where it is more than the leg's size, the rest is zeros.
  std::vector<std::int64_t> shape;
  Link link = Link::kNone;
  Change change = Change::kWhole;
};

Recipe recipe_for(const Network& given, std::optional<Site> site, std::vector<Leg> legs);
Recipe change_of_basis(const Network& given, const Leg& bond, Change change = Change::kWhole);

// A form for environments absorbs no matrices and has no chain, and its leaves are followed by the
// given ones: see pull_back.h.
enum class Purpose { kValue, kEnvironments };

struct RealForm {
  Purpose purpose = Purpose::kValue;
  Network network;
  // If so, its output is the user's and then the chain's last index.
  bool has_imaginary_part = false;
  bool is_fermionic = false;    // Its sites cannot be parted.
  std::vector<Recipe> recipes;  // By tensor.
  std::optional<SsaPath> path;  // If it was made for one order.
  Indices images;               // By index of the given network: see mirror.h.

  IndexId add_index(std::uint64_t size);
};

// With every site merged. None if the network is not of that kind, or if its leaves could not be
// written in `memory`. Fermions are recognised only through their `symmetry`.
std::optional<RealForm> merged_form(const Network& given, LeafReader& leaves, Purpose purpose,
                                    Bytes memory, const Symmetry* symmetry = nullptr);

}  // namespace harrow::norms
