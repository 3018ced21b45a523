#include "schedule/report_relay.h"

#include <gtest/gtest.h>

namespace harrow::schedule {
namespace {

class ReportRelayTest : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 20;

  // Each order names the rank that it answers.
  ReportRelayTest() {
    serve<Reports>(coordinator_, Lane::kQuick, [this](const Reports& batch) {
      ++calls_;
      std::vector<Order> orders;
      for (const Report& report : batch.reports) orders.push_back({.link_test = report.rank});
      return orders;
    });
    coordinator_.start();
    server_.start();
  }

  ~ReportRelayTest() override { server_.stop(); }

  auto report_all_to(const std::string& coordinator) {
    const auto report_of = [&](std::size_t rank) {
      RelayReport one{coordinator};
      one.report.rank = rank;
      return one;
    };
    return call_each(client_, std::vector(kMembers, server_.address()), report_of, {Seconds(60)});
  }

  std::atomic<std::size_t> calls_ = 0;
  HttpServer coordinator_{{.address = {"127.0.0.1", 0}, .cluster_secret = "secret"}};
  HttpServer server_{{.address = {"127.0.0.1", 0}, .cluster_secret = "secret"}};
  HttpClient client_{{.token = "secret"}};
  ReportRelay relay_{server_, client_};
};

TEST_F(ReportRelayTest, ReportsShareACallAndEachMemberGetsItsOwnOrder) {
  const auto answers = report_all_to(coordinator_.address().text());
  for (std::size_t rank = 0; rank < kMembers; ++rank)
    EXPECT_EQ(answers[rank].reply.value().link_test, rank);
  EXPECT_LT(calls_, kMembers);
}

TEST_F(ReportRelayTest, NoMemberGetsAnOrderUnlessTheCoordinatorGaveIt) {
  const std::string coordinates_nothing = server_.address().text();
  for (const auto& answer : report_all_to(coordinates_nothing)) EXPECT_FALSE(answer.reply);
}

}  // namespace
}  // namespace harrow::schedule
