#include "network/norms/real_leaves.h"

#include <random>

#include "network/norms/small_tensor.h"

namespace harrow::norms {
namespace {

// The table of site_entries.h, where X is 1 at the given values of the index and its image, and
// otherwise 0.
Ball change_of_basis_entry(const Network& given, const Recipe& recipe, Part part,
                           std::span<const std::int64_t> values) {
  const Leg& bond = recipe.legs[0];
  const std::int64_t size = given.sizes[bond.index], image = values.back();
  if (recipe.change == Change::kOfClass) return {1.0 * (values[0] == (values[1] + image) % size)};
  if (recipe.change == Change::kWhole && values[0] / size != (values[1] + image) % size) return {};
  const auto [x, y] = ends_of_bond(values[0], size);
  const double straight = image == y, swapped = image == x;
  if ((part == Part::kImaginary) != (x > y)) return {};
  if (x == y) return {straight};
  if (x < y) return {(straight + swapped) * (bond.second_end ? 0.5 : 1)};
  return {(straight - swapped) * (bond.second_end ? 0.5 : -1)};
}

class Writer {
 public:
  Writer(const Network& given, const LeafFile& given_file, const LeafFile& real_file, Bytes memory,
         std::stop_token stop)
      : given_(given),
        leaves_(given_file),
        file_(real_file),
        memory_(memory),
        stop_(std::move(stop)) {}

  bool write(const Recipe& recipe) {
    std::optional<SiteEntries> site;
    if (recipe.site) site.emplace(given_, leaves_, *recipe.site, recipe.legs, memory_);
    Odometer place(recipe.shape);
    const auto entry = [&](Part part) -> std::optional<Ball> {
      if (is_padding(recipe, place)) return Ball();
      if (site) return site->part(part, place.values());
      return change_of_basis_entry(given_, recipe, part, place.values());
    };
    do {
      const std::optional<Ball> real = entry(Part::kReal);
      const std::optional<Ball> imaginary =
          recipe.link == Link::kNone ? Ball() : entry(Part::kImaginary);
      if (!real || !imaginary || stop_.stop_requested()) return false;
      append(*real);
      if (recipe.link == Link::kFirst || recipe.link == Link::kMiddle) append(*imaginary);
      if (recipe.link == Link::kLast || recipe.link == Link::kMiddle) append(-*imaginary);
      if (recipe.link == Link::kMiddle) append(*real);
    } while (place.advance());
    file_.end_tensor();
    return true;
  }

  void copy_given_leaves() {
    for (TensorId leaf = 0; leaf < leaves_.tensors(); ++leaf) {
      file_.append(read_leaf(leaves_, leaf));
      file_.end_tensor();
    }
  }

  void finish() { file_.finish(); }

 private:
  bool is_padding(const Recipe& recipe, const Odometer& place) const {
    for (std::size_t leg = 0; leg < recipe.legs.size(); ++leg) {
      if (place[leg] >= recipe.legs[leg].size(given_)) return true;
    }
    return false;
  }

  void append(const Ball& number) {
    const Complex value = number.rounded_at_random((random_() >> 11) * 0x1p-53);
    file_.append(std::span(&value, 1));
  }

  const Network& given_;
  LeafReader leaves_;
  LeafWriter file_;
  const Bytes memory_;
  std::stop_token stop_;
  std::mt19937_64 random_;  // With its default seed, so that a network always gives the same file.
};

}  // namespace

LeafCost cost_of_leaves(const Network& given, const RealForm& form) {
  LeafCost cost;
  for (std::size_t tensor = 0; tensor < form.recipes.size(); ++tensor) {
    const Recipe& recipe = form.recipes[tensor];
    const double elements = count_elements(form.network, form.network.inputs[tensor]);
    cost.elements += elements;
    if (!recipe.site) continue;
    const double computed = recipe.link == Link::kMiddle ? elements / 2 : elements;
    cost.products += computed * SiteEntries::products_for(given, *recipe.site, recipe.legs);
  }
  return cost;
}

bool write_leaves(const Network& given, const LeafFile& given_file, const RealForm& form,
                  const LeafFile& real_file, Bytes memory, std::stop_token stop) {
  Writer writer(given, given_file, real_file, memory, std::move(stop));
  for (const Recipe& recipe : form.recipes) {
    if (!writer.write(recipe)) return false;
  }
  if (form.purpose == Purpose::kEnvironments) writer.copy_given_leaves();
  writer.finish();
  return true;
}

}  // namespace harrow::norms
