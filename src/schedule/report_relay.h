// Spares the coordinator of a very wide gang a connection from each member. The members of a
// *squad* of consecutive ranks give their routine reports to its first, which passes them on
// together.
//
// The relay only saves work. A member reports directly too, but only when it is half way to being
// given up: a coordinator that is merely slow would drown in the whole gang's handshakes. A report
// that so arrives twice or late is like any other that does.
#pragma once

#include <map>
#include <mutex>

#include "schedule/messages.h"
#include "wire/call.h"
#include "wire/server/thread_lane.h"

namespace harrow::schedule {

// From a relay to the coordinator. The orders are in the order of the reports.
struct Reports {
  static constexpr char kName[] = "reports";
  using Reply = std::vector<Order>;

  std::vector<Report> reports;
};

struct RelayReport {
  static constexpr char kName[] = "relay-report";
  using Reply = Order;

  std::string coordinator;  // Its address.
  Report report;
};

// A member waits this long for its relay, which leaves it the time to report directly.
inline constexpr Seconds kRelayTimeout{1};

// The rank that relays for a member, if any does.
std::optional<Rank> relay_of(Rank rank, std::size_t gang_size);

class ReportRelay {
 public:
  // Adds its route.
  ReportRelay(HttpServer& server, HttpClient& client);
  ~ReportRelay() { ending_.request_stop(); }

 private:
  struct Batch {
    Reports call;
    std::vector<Responder<Order>> members;
  };

  void pass_on();

  HttpClient& client_;
  std::stop_source ending_;
  std::mutex mutex_;
  std::map<std::string, Batch> waiting_;  // By coordinator.
  wire::ThreadLane thread_{"relay", 1};
};

}  // namespace harrow::schedule
