// Shares out the noise that sampling may add, among a circuit's steps. Any choice is sound: less
// noise only takes more samples, and more noise only gives a larger limit.
#pragma once

#include "plan/certificate.h"
#include "proof/circuits/stem.h"

namespace harrow::proof {

// The limit is to be well within 2^log2_allowed. None if that would take too many samples.
std::optional<Certificate> allot_noise(const Stem& stem, double log2_allowed);

}  // namespace harrow::proof
