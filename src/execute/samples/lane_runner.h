// Takes tiny samples through the lanes of a vector, and judges each as a job of its own would be
// judged (accuracy/verdict.h). Those in doubt are gathered to fill the lanes of a further run.
#pragma once

#include "execute/accuracy/verdict.h"
#include "execute/samples/records.h"
#include "execute/samples/repeating.h"
#include "plan/samples/lanes.h"
#include "tensor/lanes/lane_machine.h"

namespace harrow {

class LaneRunner {
 public:
  // `count_work` is told the flops of each run.
  LaneRunner(const Plan& plan, const LeafFile& leaf_file, Repeating repeating,
             std::function<void(double)> count_work);

  // The most samples for one call of run().
  static std::uint64_t batch_size(const Plan& plan);

  struct Outcome {
    std::vector<std::byte> records;
    // Their records are blank. They have underflowed, and only an executor can tell what that does.
    std::vector<std::uint64_t> left_over;
  };
  Outcome run(SliceRange samples);

 private:
  struct Trial {
    std::uint64_t sample = 0;
    std::span<std::byte> record;
    bool monotonic = false;                   // Until its leaves have been seen.
    std::vector<Evidence> evidence;           // By output.
    std::optional<std::uint32_t> wanted = 0;  // The run.
    bool is_left_over = false;
    bool has_loose_element = false;  // Its enclosure does not hold each by itself.
  };
  using Group = std::span<Trial* const>;
  // A run that checks an answer shares nothing with it that a fault could have spoilt. It reads all
  // the leaves anew, and puts each sample into the next lane.
  enum Purpose : std::uint8_t { kToAnswer, kToCheck };

  const Checks& checks_of(const Trial& trial) const { return checks_[trial.monotonic]; }
  void make_run(Group group, std::uint32_t run);
  bool run_machine(Group group, std::uint32_t run);
  void repeat_answers(Group group);
  void load(Group group, Purpose purpose, std::uint32_t run);
  void load_shared();
  bool load_leaf(std::uint32_t leaf, std::uint32_t lane);
  std::uint32_t lane_of(std::uint32_t number) const {
    return (number + *purpose_) % machine_.lanes();
  }
  void take_answer(Trial& trial, std::uint32_t lane, bool underflowed);
  void take_check(Trial& trial, std::uint32_t lane, std::uint32_t run);
  void judge(Trial& trial, std::uint32_t run) const;

  const CompiledLanes compiled_;
  const LaneProgram& program_ = compiled_.program;
  const Bytes record_bytes_;
  const Repeating repeating_;
  const std::function<void(double)> count_work_;
  // For samples with signs, and without. Both number their runs alike.
  const std::array<Checks, 2> checks_;
  std::array<SampleReader, 2> readers_;  // By purpose.
  LaneMachine machine_;
  // The leaves that the samples do not share: those in the file, and those in the caller's memory.
  std::vector<std::uint32_t> stored_leaves_;
  std::vector<std::pair<LaneTensor, const double*>> lent_leaves_;
  bool shared_are_monotonic_ = true;
  bool shared_underflowed_ = false;
  std::optional<Purpose> purpose_;     // Of what is loaded.
  int loaded_direction_ = 0;           // In which they were rounded, as fegetround() gives it.
  std::vector<std::uint64_t> loaded_;  // The samples.
  bool loaded_underflowed_ = false;
  std::vector<double> numbers_;
};

}  // namespace harrow
