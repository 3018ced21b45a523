// Any bytes as a leaf file, or as the index of one whose pages are sound.
#include "network/leaf_file.h"

#include "base/fuzz/target.h"

namespace harrow::fuzz {
namespace {

enum Form : char { kFile, kIndex, kForms };

struct Sample {
  std::string pages;
  std::string index;
  std::string trailer;  // The index's offset.
};

Sample write_sample() {
  const Path path = scratch_folder() / "sample";
  LeafWriter writer(path);
  for (std::size_t elements : {1, 600, 7}) {
    writer.append(std::vector<Complex>(elements, 1.0));
    writer.end_tensor();
  }
  writer.finish();
  const std::string bytes = read_file(path);
  Bytes offset = 0;
  const Bytes index_end = bytes.size() - sizeof offset;
  std::memcpy(&offset, &bytes[index_end], sizeof offset);
  return {bytes.substr(0, offset), bytes.substr(offset, index_end - offset),
          bytes.substr(index_end)};
}

const Sample& sample() {
  static const Sample kSample = write_sample();
  return kSample;
}

void read_ends(const Path& leaf_file) {
  LeafReader reader(leaf_file);
  for (std::size_t tensor = 0; tensor < reader.tensors(); ++tensor) {
    if (reader.elements(tensor) == 0) continue;
    for (std::uint64_t first : {std::uint64_t{0}, reader.elements(tensor) - 1}) {
      const Complex last = reader.read(tensor, first).back();
      HARROW_CHECK(last == 1.0 || last == 0.0);  // A value or padding, but never damage.
    }
  }
}

}  // namespace

std::vector<std::string> seeds() {
  return {char{kFile} + sample().pages + sample().index + sample().trailer,
          char{kIndex} + std::string(checked_record(sample().index))};
}

bool run(std::string_view input) {
  const bool whole = take_byte(input) % kForms == kFile;
  try {
    read_ends(
        write_scratch("leaves", whole ? std::string(input)
                                      : sample().pages + with_checksum(input) + sample().trailer));
    return true;
  } catch (const Corrupt&) {
    return false;
  }
}

}  // namespace harrow::fuzz
