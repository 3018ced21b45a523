// libFuzzer's way into a fuzz target.
#include "base/fuzz/target.h"

// If the last argument is a corpus folder, puts the seeds there.
extern "C" int LLVMFuzzerInitialize(int* count, char*** words) {
  const harrow::Path corpus = (*words)[*count - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  int number = 0;
  for (const std::string& seed : harrow::fuzz::seeds()) {
    harrow::File::create(corpus / fmt::format("seed-{}", number++))
        .write(0, harrow::bytes_of(seed));
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  harrow::fuzz::run({reinterpret_cast<const char*>(data), size});
  return 0;
}
