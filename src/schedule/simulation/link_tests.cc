#include "schedule/simulation/link_tests.h"

#include <algorithm>
#include <span>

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

using Result = std::function<void(std::vector<LinkTime>)>;

// `links` are those to `peers`, whose last ones are the witnesses.
void try_slow_ones_again(World& world, MachineNumber self, const std::vector<MachineNumber>& peers,
                         std::size_t witnesses, std::vector<LinkTime> links,
                         const Result& on_result) {
  const std::size_t first_witness = peers.size() - witnesses;
  std::vector<MachineNumber> asked;
  Seconds takes{};
  for (std::size_t i = 0; i < peers.size(); ++i) {
    if (links[i].time < kSlowLink) continue;
    links[i] = time_link(world, self, peers[i]);
    takes = std::max(takes, std::min(links[i].time, kEchoLimit));
    if (i >= first_witness && links[i].time >= kSlowLink && !links[i].dead) {
      asked.push_back(peers[i]);
    }
  }
  if (asked.size() > kFaultyNodes) {
    takes += kEchoLimit;
    for (const MachineNumber one : asked) {
      for (const MachineNumber other : std::span(peers).subspan(first_witness)) {
        if (other != one) links.push_back(time_link(world, one, other));
      }
    }
  }
  world.on(self, takes, [=] { on_result(links); });
}

}  // namespace

void test_links(World& world, MachineNumber self, const std::vector<MachineNumber>& gang,
                Result on_result) {
  std::vector<MachineNumber> peers{self};
  for (const MachineNumber peer : gang) {
    if (peer != self && world.machines[peer].up) peers.push_back(peer);
  }
  std::vector<LinkTime> links;
  for (const MachineNumber peer : peers) links.push_back(time_link(world, self, peer));
  std::size_t witnesses = 0;
  const MachineNumber machines = world.machines.size(), first = world.below(machines);
  for (MachineNumber i = 0; i < machines && gang.size() <= kWitnesses; ++i) {
    const MachineNumber one = (first + i) % machines;
    if (one == self || std::ranges::count(gang, one) > 0 || !world.machines[one].up) continue;
    peers.push_back(one);
    links.push_back(time_link(world, self, one));
    if (++witnesses == kWitnesses) break;
  }
  const Seconds takes = std::min(std::ranges::max(links, {}, &LinkTime::time).time, kEchoLimit);
  if (takes < kSlowLink) return world.on(self, takes, [=] { on_result(links); });
  world.on(self, takes,
           [=, &world] { try_slow_ones_again(world, self, peers, witnesses, links, on_result); });
}

}  // namespace harrow::simulation
