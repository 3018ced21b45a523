#include "node/accept/fingerprint.h"

#include "base/codec.h"
#include "network/leaf_file.h"

namespace harrow {

Checksum fingerprint_of(const Network& network, const LeafFile& leaf_file,
                        const Submission& submission) {
  ChecksumStream stream;
  const auto add = [&](const auto& value) { stream.add(bytes_of(encode(value))); };
  // Indices are numbered afresh, in the order in which they first appear.
  std::vector<std::optional<IndexId>> numbers(network.sizes.size());
  IndexId count = 0;
  const auto add_axes = [&](const Indices& axes) {
    std::vector<std::pair<IndexId, std::uint64_t>> numbered;
    for (const IndexId index : axes) {
      if (!numbers[index]) numbers[index] = count++;
      numbered.emplace_back(*numbers[index], network.sizes[index]);
    }
    add(numbered);
  };
  for (const Indices& axes : network.inputs) add_axes(axes);
  add_axes(network.output);
  add(network.reversed);
  LeafReader leaves(leaf_file);
  for (std::size_t tensor = 0; tensor < leaves.tensors(); ++tensor) {
    for (std::uint64_t done = 0; done < leaves.elements(tensor);) {
      const std::span<const Complex> values = leaves.read(tensor, done);
      stream.add(std::as_bytes(values));
      done += values.size();
    }
  }
  add(submission.name);
  add(submission.accuracy);
  add(submission.plan.environments);
  return stream.finish();
}

}  // namespace harrow
