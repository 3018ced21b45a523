#include "schedule/report_relay.h"

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Even a small node keeps a TLS session for each of so many members.
constexpr std::size_t kMostMembersReportingDirectly = 128;
constexpr Rank kSquad = 32;
// A report waits this long for others.
constexpr Seconds kGatheringTime = kRelayTimeout / 4;

}  // namespace

std::optional<Rank> relay_of(Rank rank, std::size_t gang_size) {
  if (gang_size <= kMostMembersReportingDirectly || rank % kSquad == 0) return std::nullopt;
  return rank - rank % kSquad;
}

ReportRelay::ReportRelay(HttpServer& server, HttpClient& client) : client_(client) {
  serve_deferred<RelayReport>(server, Lane::kQuick, [this](RelayReport one, auto reply) {
    std::unique_lock lock(mutex_);
    const bool is_first = waiting_.empty();
    Batch& batch = waiting_[one.coordinator];
    batch.call.reports.push_back(std::move(one.report));
    batch.members.push_back(std::move(reply));
    lock.unlock();
    if (is_first) thread_.post([this] { pass_on(); });
  });
}

// It waits longer than its members do, since giving up would cost it its connection.
void ReportRelay::pass_on() {
  std::this_thread::sleep_for(kGatheringTime);
  std::unique_lock lock(mutex_);
  const auto batches = std::exchange(waiting_, {});
  lock.unlock();
  for (const auto& [coordinator, batch] : batches) {
    try {
      const auto orders = call(client_, Address::parse(coordinator), batch.call,
                               {kSilenceLimit, ending_.get_token()});
      for (std::size_t i = 0; i < batch.members.size(); ++i) batch.members[i](orders.at(i));
    } catch (const std::exception& error) {
      for (const Responder<Order>& member : batch.members) member.fail(error);
    }
  }
}

}  // namespace harrow::schedule
