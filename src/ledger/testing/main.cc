// A node with nothing but its ledger: ledger_test_node FOLDER HOST ADDRESS FOUNDER...
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "ledger/ledger_service.h"
#include "ledger/testing/test_cluster.h"
#include "wire/http_server.h"

int main(int count, char** words) {
  using namespace harrow;
  HARROW_CHECK(count >= 5);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const std::string address = words[3];
  spdlog::info("starting at {}", address);  // As a node does, before it has other threads.
  HttpServer server({.address = Address::parse(address), .cluster_secret = kTestSecret});
  const LedgerService service({.self = {.id = {address}, .host = words[2], .address = address},
                               .folder = words[1],
                               .secret = kTestSecret,
                               .founders = {words + 4, words + count}},
                              server);
  serve<Linger>(server, Lane::kQuick, [](const Linger& order) {
    std::this_thread::sleep_for(std::chrono::milliseconds(order.milliseconds));
    return Done{};
  });
  server.start();
  while (true) pause();
}
