// Turns the environments of a norm's real form into those of the tensors that the user gave.
//
// The plan keeps the given network, and the leaf file its values, from which the same form is found
// again here. Every run's result is turned back before the runs are compared, so the measured
// errors are those of what the user gets.
#pragma once

#include "execute/sum_file.h"
#include "network/norms/real_form.h"

namespace harrow {

class GivenEnvironments {
 public:
  // Throws Corrupt unless the plan is for the real form of its `given_network`.
  GivenEnvironments(const Plan& plan, const Path& leaf_file);

  // Both files are as write_outputs() makes them, and so is the summary.
  ResultSummary turn_back(const ResultSummary& real, const Path& real_file, const Path& given_file);

 private:
  Network given_;
  LeafReader leaves_;
  std::vector<norms::Recipe> recipes_;
};

}  // namespace harrow
