#include "network/norms/site_entries.h"

#include <algorithm>

#include "base/hang_detection/tick.h"
#include "network/norms/small_tensor.h"

namespace harrow::norms {
namespace {

template <typename Element>
std::vector<Element> read_as(LeafReader& leaves, TensorId tensor) {
  std::vector<Element> elements;
  elements.reserve(leaves.elements(tensor));
  for (const Complex value : read_leaf(leaves, tensor)) {
    elements.push_back({{value.real()}, {value.imag()}});
  }
  return elements;
}

template <typename Element>
std::vector<Element> contract_layer(const Network& network, LeafReader& leaves,
                                    const Layer& layer) {
  Indices axes = network.inputs[layer.core];
  std::vector<Element> elements = read_as<Element>(leaves, layer.core);
  for (const Layer::Absorbed& absorbed : layer.absorbed) {
    const std::vector<Element> matrix = read_as<Element>(leaves, absorbed.tensor);
    const std::size_t inner = network.sizes[absorbed.through], columns = matrix.size() / inner;
    const bool transposed = network.inputs[absorbed.tensor].front() != absorbed.through;
    const std::size_t stride = stride_of(network, axes, absorbed.through);

    std::vector<Element> product(elements.size() / inner * columns);
    for (std::size_t place = 0; place < product.size(); ++place) {
      hang_detection::tick();
      const std::size_t column = place / stride % columns;
      const std::size_t first = place / stride / columns * inner * stride + place % stride;
      auto& [real, imaginary] = product[place];
      for (std::size_t term = 0; term < inner; ++term) {
        const Element& a = elements[first + term * stride];
        const Element& b = matrix[transposed ? column * inner + term : term * columns + column];
        real = real + (a.real * b.real + -(a.imaginary * b.imaginary));
        imaginary = imaginary + (a.real * b.imaginary + a.imaginary * b.real);
      }
    }
    elements = std::move(product);
    axes = axes_after(axes, network, absorbed);
  }
  return elements;
}

Indices summed_indices(const Network& network, const Site& site, const std::vector<Leg>& legs) {
  Indices summed = axes_of(network, site.ket);
  if (site.bra) std::ranges::copy(axes_of(network, *site.bra), std::back_inserter(summed));
  for (const Leg& leg : legs) {
    std::erase(summed, leg.index);
    std::erase(summed, leg.image);
  }
  return distinct(summed);
}

// Two layers, a product and a matrix, each with a real and an imaginary part.
constexpr std::size_t kNumbersPerElement = 8;

// An exact layer has about as many bits as its tensors' own, added up.
Bytes exact_memory(LeafReader& leaves, const Site& site) {
  std::uint64_t bits = 0, elements = 0;
  for (const TensorId tensor : site.tensors()) {
    int least = INT_MAX, most = INT_MIN;
    for (const Complex value : read_leaf(leaves, tensor)) {
      for (const double part : {value.real(), value.imag()}) {
        if (part == 0) continue;
        least = std::min(least, std::ilogb(part));
        most = std::max(most, std::ilogb(part));
      }
    }
    elements = std::max(elements, leaves.elements(tensor));
    bits += 64 + (least > most ? 0 : most - least);
  }
  return elements * kNumbersPerElement * (sizeof(Ball) + sizeof(Exact) + bits / 8);
}

}  // namespace

EntryTerms::EntryTerms(const Network& network, const Site& site, std::vector<Leg> legs)
    : network_(network), legs_(std::move(legs)) {
  const Indices ket = axes_of(network, site.ket);
  const Indices bra = site.bra ? axes_of(network, *site.bra) : Indices();
  const auto strides = [&](IndexId index) {
    return Offsets{stride_of(network, ket, index), stride_of(network, bra, index)};
  };
  for (const Leg& leg : legs_) leg_strides_.emplace_back(strides(leg.index), strides(leg.image));
  const Indices inner = summed_indices(network, site, legs_);
  const auto in_ket = strides_of(network, ket, inner), in_bra = strides_of(network, bra, inner);
  Odometer place(network, inner);
  do {
    summed.push_back({place.offset(in_ket), place.offset(in_bra)});
  } while (place.advance());
}

// Each bond off its diagonal doubles the terms: see the table in the header.
void EntryTerms::list(std::span<const std::int64_t> values, bool may_halve) {
  terms.assign(1, {});
  quarter_turns = 0;
  scale = 1;
  int mirror_turns = 0;
  for (std::size_t axis = 0; axis < legs_.size(); ++axis) {
    const Leg& leg = legs_[axis];
    const auto [index_stride, image_stride] = leg_strides_[axis];
    const std::int64_t size = network_.sizes[leg.index];
    const bool is_bond = leg.is_bond();
    const auto [x, y] =
        is_bond ? ends_of_bond(values[axis], size) : std::pair(values[axis], values[axis]);
    const Offsets straight = index_stride * x + image_stride * (is_bond ? y : 0);
    const std::size_t count = terms.size();
    if (x != y && std::exchange(may_halve, false)) {
      scale *= 2;
    } else if (x != y) {
      const Offsets swapped = index_stride * y + image_stride * x;
      for (std::size_t term = 0; term < count; ++term) {
        terms.push_back({terms[term].offsets + swapped, terms[term].negative != (x > y)});
      }
    }
    for (std::size_t term = 0; term < count; ++term) {
      terms[term].offsets = terms[term].offsets + straight;
    }
    if (x != y && leg.second_end) scale /= 2;
    if (x > y) quarter_turns += leg.second_end ? 1 : -1;
    if (leg.turn != 0 && (leg.odd_values >> x ^ leg.odd_values >> y) % 2 == 1)
      mirror_turns += leg.turn;
  }
  quarter_turns -= mirror_turns / 2;  // If they are odd, every term is zero.
}

SiteEntries::SiteEntries(const Network& network, LeafReader& leaves, const Site& site,
                         std::vector<Leg> legs, Bytes memory)
    : network_(network),
      leaves_(leaves),
      site_(site),
      memory_(memory),
      entry_(network, site, std::move(legs)),
      fast_(read_layers<Ball>()) {}

std::optional<Ball> SiteEntries::part(Part part, std::span<const std::int64_t> values) {
  site_.hermitian ? entry_.list_half(values) : entry_.list_all(values);
  if (const Ball sum = add_terms(fast_, part); sum.is_sharp()) return sum;
  if (!exact_) {
    if (exact_memory(leaves_, site_) > memory_) return std::nullopt;
    exact_ = read_layers<Exact>();
  }
  const Ball sum = add_terms(*exact_, part).to_ball();
  return sum.is_sharp() ? std::optional(sum) : std::nullopt;
}

double SiteEntries::products_for(const Network& network, const Site& site,
                                 const std::vector<Leg>& legs) {
  double terms = count_elements(network, summed_indices(network, site, legs));
  for (const Leg& leg : legs) terms *= leg.is_bond() ? 2 - 1.0 / network.sizes[leg.index] : 1;
  return site.hermitian ? terms : 2 * terms;
}

Bytes SiteEntries::memory_for(std::uint64_t elements) {
  return elements * kNumbersPerElement * sizeof(Ball);
}

template <typename Number>
SiteEntries::Layers<Number> SiteEntries::read_layers() const {
  using Element = typename Layers<Number>::Element;
  return {contract_layer<Element>(network_, leaves_, site_.ket),
          site_.bra ? contract_layer<Element>(network_, leaves_, *site_.bra)
                    : std::vector<Element>{{{1.0}, {0.0}}}};
}

template <typename Number>
Number SiteEntries::add_terms(const Layers<Number>& layers, Part part) const {
  // The real parts of z, i z, -z and -i z are Re z, -Im z, -Re z and Im z.
  const int turns = (entry_.quarter_turns - (part == Part::kImaginary)) & 3;
  Number sum{};
  for (const EntryTerms::Term& term : entry_.terms) {
    for (const Offsets& summed : entry_.summed) {
      const auto& a = layers.ket[term.offsets.ket + summed.ket];
      const auto& b = layers.bra[term.offsets.bra + summed.bra];
      const Number product = turns % 2 == 0 ? a.real * b.real + -(a.imaginary * b.imaginary)
                                            : a.real * b.imaginary + a.imaginary * b.real;
      sum = sum + (term.negative ? -product : product);
    }
  }
  return sum * Number{turns == 1 || turns == 2 ? -entry_.scale : entry_.scale};
}

}  // namespace harrow::norms
