#include "schedule/simulation/link_tests.h"

#include <algorithm>

#include "schedule/tunables.h"

namespace harrow::simulation {
namespace {

using namespace schedule;

LinkTime time_link(World& world, MachineNumber from, MachineNumber to) {
  const Link link = world.awake(to) ? world.link(from, to) : Link::kDropsLarge;
  Seconds time{world.uniform(0.005, 0.03) * world.overload};
  if (from != to) time *= world.network_slowness;
  if (link != Link::kSound) time += Seconds{link == Link::kTrickles ? world.uniform(5, 27) : 54};
  const auto id = [&](MachineNumber machine) { return world.machines[machine].self.profile.id; };
  return {id(from), id(to), time, link == Link::kDropsLarge};
}

}  // namespace

void test_links(World& world, MachineNumber self, const std::vector<MachineNumber>& gang,
                std::function<void(std::vector<LinkTime>)> on_result) {
  std::vector<LinkTime> links{time_link(world, self, self)};
  for (const MachineNumber peer : gang) {
    if (peer != self && world.machines[peer].up) links.push_back(time_link(world, self, peer));
  }
  std::vector<MachineNumber> witnesses, asked;
  const MachineNumber machines = world.machines.size(), first = world.below(machines);
  for (MachineNumber i = 0; i < machines && gang.size() <= kWitnesses; ++i) {
    const MachineNumber one = (first + i) % machines;
    if (one == self || std::ranges::count(gang, one) > 0 || !world.machines[one].up) continue;
    witnesses.push_back(one);
    links.push_back(time_link(world, self, one));
    if (links.back().time >= kSlowLink && !links.back().dead) asked.push_back(one);
    if (witnesses.size() == kWitnesses) break;
  }
  Seconds takes = std::ranges::max(links, {}, &LinkTime::time).time;
  takes = takes < kSlowLink ? takes : 2 * std::min(takes, kEchoLimit);
  if (asked.size() > kFaultyNodes) {
    takes += kEchoLimit;
    for (const MachineNumber one : asked) {
      for (const MachineNumber other : witnesses) {
        if (other != one) links.push_back(time_link(world, one, other));
      }
    }
  }
  world.on(self, takes, [=] { on_result(links); });
}

}  // namespace harrow::simulation
