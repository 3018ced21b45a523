#include "cli/client/backup_commands.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "wire/http_server.h"

namespace harrow {
namespace {

ExitCode close_with_a_node_that_replies(const nlohmann::json& reply) {
  const std::string token(64, 'a');
  HttpServer node({.address = {"127.0.0.1", 0},
                   .cluster_secret = "secret",
                   .authenticate = [](auto, auto&) { return std::optional(Caller{"admin"}); },
                   .tokens_named = [&](auto) { return std::vector{token}; }});
  node.route({"GET", "/v1/nodes", Access::kUser},
             [](auto&) { return HttpResponse{.body = R"({"nodes": []})"}; });
  node.route({"POST", "/v1/backup", Access::kUser},
             [&](auto&) { return HttpResponse{.body = reply.dump()}; });
  node.start();
  const TemporaryFolder folder;
  write_file_durably(folder.path() / "token", token);
  const ClusterAccess access{.addresses = {node.address().text()},
                             .token_file = folder.path() / "token"};
  return BackupCommand{
      .access = access, .folder = folder.path(), .close = true, .format = Format::kJson}
      .back_up();
}

TEST(ALastBackup, FailsIfItsNodeIsTooOldToCloseTheCluster) {
  nlohmann::json reply{{"lost_files", 0}, {"warnings", nlohmann::json::array()}};
  EXPECT_THROW(close_with_a_node_that_replies(reply), Refused);
  reply["closed"] = true;
  EXPECT_EQ(close_with_a_node_that_replies(reply), ExitCode::kSuccess);
}

}  // namespace
}  // namespace harrow
