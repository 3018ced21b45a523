// What each x.fuzz.cc defines, and what they share. `make fuzz` runs them under libFuzzer.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "base/file.h"

namespace harrow::fuzz {

// Valid inputs for the fuzzer to start from, made by the code that writes the format.
std::vector<std::string> seeds();

// Catches only what the parser promises to throw, so that any other exception is a finding.
// Returns whether the input was taken as valid, which every seed must be.
bool run(std::string_view input);

// No fuzzer guesses a checksum. So seeds leave a record's off, and `run` puts the right one on.
template <typename T>
std::string without_checksum(const T& record) {
  return std::string(checked_record(encode(record)));
}

inline std::string with_checksum(std::string_view record) {
  const Checksum sum = checksum(bytes_of(record));
  return std::string(record).append(reinterpret_cast<const char*>(&sum), sizeof sum);
}

// Takes a choice off the front of the input.
inline std::uint8_t take_byte(std::string_view& input) {
  if (input.empty()) return 0;
  const char first = input.front();
  input.remove_prefix(1);
  return first;
}

inline const Path& scratch_folder() {
  static const TemporaryFolder folder;
  return folder.path();
}

inline Path write_scratch(const Path& name, std::string_view content) {
  const Path path = scratch_folder() / name;
  std::filesystem::create_directories(path.parent_path());
  File::create(path).write(0, bytes_of(content));
  return path;
}

}  // namespace harrow::fuzz
