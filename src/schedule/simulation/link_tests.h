// A model of schedule/link_test.h.
#pragma once

#include "schedule/messages.h"
#include "schedule/simulation/world.h"

namespace harrow::simulation {

// Tests the links from `self` to the rest of its `gang`, and to witnesses. Gives the result in due
// time, unless the machine dies first.
void test_links(World& world, MachineNumber self, const std::vector<MachineNumber>& gang,
                std::function<void(std::vector<schedule::LinkTime>)> on_result);

}  // namespace harrow::simulation
