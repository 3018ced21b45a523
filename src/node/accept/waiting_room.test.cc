#include "node/accept/waiting_room.h"

#include <gmock/gmock.h>

#include <future>

#include "base/version.h"
#include "ledger/memory_ledger.h"
#include "ledger/testing/eventually.h"
#include "node/tunables.h"
#include "schedule/allocator/allocator.h"
#include "store/testing/local_stores.h"

namespace harrow {
namespace {

// The calls of the two copies of an upload whose first planner fails.
std::vector<std::string> calls_of_copies(const std::string& clients_call) {
  MemoryLedger ledger;
  LocalStores nodes(2, false);
  StoreNode &holder = nodes[0], &other = nodes[1];
  const std::string address = other.peer.address.text();
  const NodeProfile profile{
      .id = other.peer.id, .address = address, .format = own_version().format};
  campaign(ledger, schedule::kAllocatorRole,
           register_node(ledger, profile, ledger.grant_lease(std::chrono::hours{1})));
  serve<schedule::AskForPlanners>(other.server, Lane::kQuick, [&](const auto& request) {
    schedule::PlanningTurns turns{.ask_again = Seconds{1}};
    for (const auto& ticket : request.tickets) turns.by_ticket[ticket.id] = {profile.id, address};
    return turns;
  });

  std::vector<std::string> calls;
  const auto accept = [&](const Upload& upload, const std::stop_token&) {
    calls.push_back(upload.call);
    return calls.size() == 1 ? HttpResponse::error(503, "it may have been made") : HttpResponse{};
  };
  const PlannerService::Work work{accept, [](auto& error) { return HttpResponse::error(error); }};
  GangPort port(holder.server);
  GangMemory memory(0);
  const auto parts_of = [&](StoreNode& node) {
    return NodeParts{ledger, node.server, node.client, port,
                     memory, node.disk,   node.blobs,  node.captures};
  };
  const NodeParts holders_parts = parts_of(holder), others_parts = parts_of(other);
  std::promise<int> status;
  WaitingRoom room(holders_parts, holder.peer.id, 64 * MiB, work);
  PlannerService planner(others_parts, other.peer.id, 64 * MiB, work);
  other.server.start();

  const std::string body = "a network";
  room.add({.body = std::make_shared<File>(File::open(holder.write_scratch(body))),
            .checksum = checksum(bytes_of(body)),
            .idempotency_key = "key",
            .call = clients_call},
           {}, [&](const HttpResponse& response) { status.set_value(response.status); });
  EXPECT_EQ(status.get_future().get(), 200);
  other.server.stop();
  planner.stop();
  return calls;
}

TEST(WaitingRoom, TheCopiesThatItForwardsShareACallEvenIfTheClientGaveNone) {
  const std::vector<std::string> calls = calls_of_copies("");
  EXPECT_NE(calls.at(0), "");
  EXPECT_EQ(calls.at(1), calls.at(0));
  EXPECT_NE(calls_of_copies("").at(0), calls.at(0));
  EXPECT_EQ(calls_of_copies("own").at(1), "own");
}

TEST(WaitingRoom, HoldsOnlySoManyRequestsForPlansOpen) {
  MemoryLedger ledger;
  LocalStores nodes(2, false);
  StoreNode &holder = nodes[0], &allocator = nodes[1];
  const NodeProfile profile{.id = allocator.peer.id,
                            .address = allocator.peer.address.text(),
                            .format = own_version().format};
  campaign(ledger, schedule::kAllocatorRole,
           register_node(ledger, profile, ledger.grant_lease(std::chrono::hours{1})));
  std::atomic<long> waiting = 0;
  serve<schedule::AskForPlanners>(allocator.server, Lane::kQuick, [&](const auto& request) {
    waiting = std::ssize(request.tickets);
    return schedule::PlanningTurns{.ask_again = Seconds{0.05}};
  });
  GangPort port(holder.server);
  GangMemory memory(0);
  const NodeParts parts{ledger, holder.server, holder.client, port,
                        memory, holder.disk,   holder.blobs,  holder.captures};
  const WaitingRoom room(parts, holder.peer.id, 64 * MiB, {});
  holder.server.start();
  allocator.server.start();

  std::atomic<long> turned_away = 0;
  std::vector<std::jthread> coordinators;
  const auto ask = [&] {
    const long before = waiting + turned_away;
    coordinators.emplace_back([&, job = JobId{std::to_string(before)}](std::stop_token hung_up) {
      try {
        call(allocator.client, holder.peer.address, schedule::AskForPlan{job, "ann", true},
             {Seconds{600}, std::move(hung_up)});
      } catch (const std::exception& error) {
        turned_away += std::string_view(error.what()).find("waiting here") != std::string::npos;
      }
    });
    return eventually([&] { return waiting + turned_away > before; });
  };
  for (long request = 0; request < kMostRequestsForPlans + 3; ++request) {
    if (!ask()) break;
  }
  // One that is being queued counts twice for that moment.
  EXPECT_THAT(waiting.load(), testing::AnyOf(kMostRequestsForPlans - 1, kMostRequestsForPlans));
  EXPECT_EQ(waiting + turned_away, kMostRequestsForPlans + 3);

  coordinators.clear();  // Those that hang up make room.
  EXPECT_TRUE(eventually([&] { return waiting == 0; }));
  EXPECT_TRUE(ask());
  EXPECT_EQ(waiting, 1);
  coordinators.clear();
  holder.server.stop();
  allocator.server.stop();
}

}  // namespace
}  // namespace harrow
