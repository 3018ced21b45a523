// A fuzz target without the fuzzer: runs the files named, or else the seeds. It fails on a seed
// that the parser no longer takes, since fuzzing from there would only scratch the surface.
#include "base/fuzz/target.h"

int main(int count, char** words) {
  for (int i = 1; i < count; ++i) harrow::fuzz::run(harrow::read_file(words[i]));
  if (count > 1) return 0;

  const std::vector<std::string> seeds = harrow::fuzz::seeds();
  for (std::size_t i = 0; i < seeds.size(); ++i) {
    if (!harrow::fuzz::run(seeds[i])) throw harrow::Bug("seed {} is not a valid input", i);
  }
}
