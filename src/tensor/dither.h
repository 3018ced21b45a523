// Dither: the small random numbers that a run adds to its sums. docs/accuracy.md has the argument.
//
// A check measures the answer's error only if it does not repeat that error. Changing the leaves is
// not enough for that in three places, each of which has its own dither:
//
// - A long sum drops small terms, the same way in every run. So its terms are lifted (lift.h)
//   or compensated, or each addition is rounded up or down at random, without bias.
// - An addition that cancels leaves a whole number of last places, which is often exactly zero. So
//   a check adds a random fraction of the last place of the *terms*.
// - What underflows is lost in every run. So a check keeps its tensors larger (level_log2() in
//   scaling.h), and wherever it still underflows it adds noise far larger than the loss, which then
//   grows as the lost numbers would have.
//
// The numbers depend only on where in the job they are used, and never on a thread or a clock.
#pragma once

#include <cstdint>

namespace harrow {

// What a run is for.
enum class Role : std::uint8_t {
  kAnswer,
  kDoubleCheck,
  kEnclosure,  // It rounds in one direction, and so must do nothing but multiply and add.
};

// What a check in doubles does about the small terms of its sums.
enum class SmallTerms : std::uint8_t {
  kKept,     // It lifts the sums that may have any: see lift.h.
  kIgnored,  // It need not see them.
};

struct Dither {
  bool checks() const { return role == Role::kDoubleCheck; }

  // Other random numbers, for one of several places.
  Dither at(std::uint64_t place) const {
    std::uint64_t mixed = seed + (place + 1) * 0x9e3779b97f4a7c15;  // SplitMix64.
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    Dither other = *this;
    other.seed = mixed ^ (mixed >> 31);
    return other;
  }

  Role role = Role::kAnswer;
  SmallTerms small_terms = SmallTerms::kKept;
  bool turned = false;  // Every complex number has a random phase: see Checks::turned.
  std::uint64_t seed = 0;
  std::uint8_t loudness_log2 = 0;  // By which the loud run enlarges the noise of wide sums.
};

// Like the rounding mode, it belongs to a thread, and Workers hand it on to theirs.
Dither thread_dither();

// Sets this thread's, for as long as it lives.
class DitherScope {
 public:
  explicit DitherScope(Dither dither);
  explicit DitherScope(std::uint64_t place) : DitherScope(thread_dither().at(place)) {}
  DitherScope(const DitherScope&) = delete;
  DitherScope& operator=(const DitherScope&) = delete;
  ~DitherScope();

 private:
  const Dither before_;
};

}  // namespace harrow
