// Where in a program checkpoints may be taken, and what to do if they are too large for the disks.
//
// The live data of a sweep breathes: on a lattice it is four times smaller at the end of a row than
// in the middle. So a job whose widest checkpoints do not fit may do well with the narrow ones
// alone, and only if even those do not fit does it need more nodes.
#pragma once

#include <functional>
#include <optional>

#include "plan/cost/cost_model.h"

namespace harrow {

// Sets each operation's `seconds`.
void time_operations(Program& program, const CostModel& model, const GangRates& rates);

// In a timed program, marks places where the live data is small, about as far apart as writing a
// checkpoint takes. At none does a member of a gang of `gang_size` save more than its part of
// `most`.
void mark_checkpoints(Program& program, const GangRates& rates, Bytes most = UINT64_MAX,
                      Rank gang_size = 1);

// The largest checkpoint, before redundancy, that the disks of a gang of this size have room for.
using CheckpointRoom = std::function<Bytes(Rank gang_size)>;

// The least room with which a failure would not cost the job too much: a quarter of its time or
// ten minutes, whichever is less, unless its operations are longer than that anyway. Each member
// of such a gang counts for as much as the one with the most blocks.
Bytes least_checkpoint_room(const Plan& plan, Rank gang_size = 1);

// The smallest gang, from the plan's fewest nodes to `most_nodes`, that has the least room.
std::optional<Rank> nodes_for_checkpoints(const Plan& plan, const CheckpointRoom& room,
                                          Rank most_nodes);

// The same if its blocks could be shared out evenly.
std::optional<Rank> nodes_for_even_checkpoints(const Plan& plan, const CheckpointRoom& room,
                                               Rank most_nodes);

// Leaves only the places that fit the disks of the plan's fewest nodes, and first raises that
// number, up to `most_nodes`, until they have the least room. If that is not enough it changes
// nothing and returns false: a gang then takes only the checkpoints that it finds room for.
bool fit_checkpoints(Plan& plan, const ClusterProfile& profile, const CheckpointRoom& room,
                     Rank most_nodes);

}  // namespace harrow
