#include "cli/local/launch.h"

#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/error.h"
#include "cli/command.h"
#include "cli/tunables.h"
#include "node/config.h"

namespace harrow {
namespace {

std::string last_line(const Path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

}  // namespace

Launch::Launch(const ClusterFolder& folder)
    : client_({.token = read_secret(folder.token_file()), .trust = folder.trust()}) {}

void Launch::start(const LocalNode& node) {
  started_.emplace(start_detached(node.command, node.log), node);
}

void Launch::wait_until_ready() {
  for (const auto& entry : started_) {
    const LocalNode& node = entry.second;
    retry("node " + node.id, [&] { get(node, "/v1/health"); });
  }
  retry("the ledger", [&] { check_voters(); });
}

void Launch::wait_for_rates() {
  for (const auto start = Clock::now(); Clock::now() - start < kSurveyPatience;) {
    if (has_rates()) return;
    std::this_thread::sleep_for(kSurveyPollPeriod);
  }
}

void Launch::retry(const std::string& subject, const std::function<void()>& check) {
  while (true) {
    try {
      return check();
    } catch (const Unavailable& error) {
      check_none_ended();
      if (Clock::now() - began_ > kStartPatience) {
        throw Unavailable("{} is not ready after {} s: {}", subject, kStartPatience.count(),
                          error.what());
      }
      // The command needs the nodes, which are stopped if this gives up.
      const bool needs_operator =
          std::string_view(error.what()).find("harrow recover") != std::string_view::npos;
      if (needs_operator && Clock::now() - began_ > kSilentStart &&
          !std::exchange(has_said_why_, true)) {
        print_failure(
            fmt::format("still waiting, for up to {} s: {}", kStartPatience.count(), error.what()));
      }
    }
    std::this_thread::sleep_for(kProcessPollPeriod);
  }
}

void Launch::check_none_ended() const {
  const auto ended = started_.find(::waitpid(-1, nullptr, WNOHANG));
  if (ended == started_.end()) return;
  const LocalNode& node = ended->second;
  throw Unavailable("node {} ended as it started: {}", node.id, last_line(node.log));
}

std::string Launch::get(const LocalNode& node, const std::string& target) {
  HttpResult result = client_.send({.to = Address::parse(node.address), .target = target});
  result.check();
  return std::move(result.body);
}

void Launch::check_voters() {
  const auto reply = nlohmann::json::parse(get(started_.begin()->second, "/v1/nodes"));
  std::size_t voters = 0;
  for (const auto& node : reply.at("nodes")) voters += node.at("voter") == true;
  if (voters < std::min(started_.size(), kLeastNodes)) {
    throw Unavailable("it has only {} voters", voters);
  }
}

bool Launch::has_rates() try {
  const auto reply = nlohmann::json::parse(get(started_.begin()->second, "/v1/nodes"));
  const auto& rates = reply.at("nodes").at(0).at("rates");
  return rates.contains("flops_per_core") && rates.contains("network_bytes_per_node");
} catch (const Unavailable&) {
  return false;
}

}  // namespace harrow
