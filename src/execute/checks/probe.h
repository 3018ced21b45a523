// The probe: a guess, from the leaves alone, at how much a network amplifies rounding errors.
//
// Loss that is spread thin needs a state that stays in a sector which another outgrows. Only a
// vector can remember such a direction, and the network's own vectors are too large to keep twice.
// So the probe sweeps the network in mean field, with a density matrix on each bond in place of the
// boundary tensor. It does that twice, once with a little noise on every bond, and sees how far the
// two drift apart. A sector that shows on single bonds is thus found in any gauge and at any width.
// One that shows only on many bonds together is not.
#pragma once

#include "network/leaf_file.h"
#include "network/network.h"

namespace harrow {

// The most by which an error grew, beside the signal. It stops early beyond kSuspectAmplification.
// Leaves that are too large, or the dearest if `multiply_adds` do not suffice, are passed over.
double probe_amplification(const Network& network, LeafReader& leaves, double multiply_adds);

}  // namespace harrow
