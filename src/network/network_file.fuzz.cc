// Any bytes as an .npz file, or as its entries, which are then given the CRCs that they need.
#include "network/network_file.h"

#include "base/fuzz/target.h"
#include "network/testing/archives.h"

namespace harrow::fuzz {
namespace {

enum Form : char { kArchive, kEntries, kForms };

constexpr std::string_view kSeparator = "<NEXT>";

std::string joined(const Entries& entries) {
  std::string input(1, kEntries);
  for (const auto& [name, bytes] : entries) input.append(bytes).append(kSeparator);
  return input;
}

Entries split(std::string_view input) {
  Entries entries;
  for (std::size_t end; (end = input.find(kSeparator)) != input.npos;) {
    const std::string name = entries.empty() ? "network" : fmt::format("t{}", entries.size() - 1);
    entries[name] = input.substr(0, end);
    input.remove_prefix(end + kSeparator.size());
  }
  return entries;
}

void check_leaves(const Network& network, const Path& leaf_file) {
  LeafReader reader(leaf_file);
  HARROW_CHECK(reader.tensors() == network.inputs.size());
  for (std::size_t tensor = 0; tensor < reader.tensors(); ++tensor) {
    std::uint64_t elements = 1;
    for (IndexId index : network.inputs[tensor]) elements *= network.sizes[index];
    HARROW_CHECK(reader.elements(tensor) == elements);
    HARROW_CHECK(std::isfinite(reader.read(tensor, elements - 1)[0].real()));
  }
}

}  // namespace

std::vector<std::string> seeds() {
  Entries entries = matrix_times_vector();
  const Path npz = scratch_folder() / "seed";
  write_archive(npz, entries);
  std::vector<std::string> inputs{char{kArchive} + read_file(npz), joined(entries)};

  const std::vector<char32_t> wide(kMatrixTimesVector.begin(), kMatrixTimesVector.end());
  entries["network"] = npy(fmt::format("<U{}", wide.size()), "()", raw(wide));
  entries["t0"] = npy(">i2", "(2, 3)", raw<std::int16_t>({1, 2, 3, 4, 5, 6}), "True");
  inputs.push_back(joined(entries));
  return inputs;
}

bool run(std::string_view input) {
  const bool whole = take_byte(input) % kForms == kArchive;
  const Path npz = write_scratch("network.npz", whole ? input : "");
  if (!whole) write_archive(npz, split(input));
  const Path leaves = scratch_folder() / "leaves";
  try {
    const NetworkLimits limits{.memory = 10 * MiB, .value_bytes = 1 * MiB};
    check_leaves(unpack_network(npz, leaves, limits), leaves);
    return true;
  } catch (const Refused&) {
    return false;
  }
}

}  // namespace harrow::fuzz
