#include "node/accept/fingerprint.h"

#include "base/codec.h"
#include "base/file_chunks.h"

namespace harrow {

Checksum fingerprint_of(const Network& network, const Path& leaf_file,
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
  add(checksum_of(File::open(leaf_file)));
  add(submission.name);
  add(submission.accuracy);
  add(submission.plan.environments);
  return stream.finish();
}

}  // namespace harrow
