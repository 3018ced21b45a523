#include "ledger/etcd/database_tree.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>

#include "ledger/testing/eventually.h"
#include "ledger/testing/test_cluster.h"

namespace harrow {
namespace {

TEST(DatabaseTree, WritesAreNoDamageButAnyBitOfAPagesHeadIs) {
  TestCluster cluster(std::vector<std::string>(5, "host"));
  cluster.start(cluster.all());
  const Path database = cluster.etcd_data(cluster.settle()[0]) / "member" / "snap" / "db";
  const std::string mark(100, 'm');
  auto writer = std::async(std::launch::async, [&] {
    for (std::size_t number = 0; number < 300; ++number) {
      const std::string value = number == 100 ? mark : std::string(number * 7919 % 20'000, 'v');
      ASSERT_TRUE(eventually([&] {
        const LeaseId lease = cluster.ledger().grant_lease(std::chrono::hours{1});
        return cluster.ledger()
            .commit({.puts = {{std::to_string(number), value, lease}}})
            .committed();
      }));
    }
  });
  while (writer.wait_for(std::chrono::milliseconds{5}) == std::future_status::timeout) {
    ASSERT_EQ(find_damaged_page(database), std::nullopt);
  }
  writer.get();
  ASSERT_TRUE(eventually([&] { return read_file(database).find(mark) != std::string::npos; }));
  cluster.kill(cluster.all());

  const TemporaryFolder folder;
  const std::string sound = read_file(database);
  File copy = File::create(folder.path() / "db");
  copy.write(0, bytes_of(sound));
  ASSERT_EQ(find_damaged_page(copy.path()), std::nullopt);

  // Earlier versions of its page may still lie about, so all are damaged alike.
  const Bytes page_size = ::sysconf(_SC_PAGESIZE);
  std::vector<Bytes> pages;
  for (auto at = sound.find(mark); at != sound.npos; at = sound.find(mark, at + mark.size())) {
    Bytes page = at / page_size;
    const auto is_head = [&] { return std::memcmp(&sound[page * page_size], &page, 8) == 0; };
    while (page > 0 && !is_head()) --page;
    pages.push_back(page * page_size);
  }
  for (const Bytes byte : {0, 1, 3, 7, 8, 9, 10, 11, 12, 13, 15, 16, 20}) {
    for (int bit = 0; bit < 8; ++bit) {
      for (const Bytes page : pages) {
        copy.write(page + byte, bytes_of(std::string(1, sound[page + byte] ^ 1 << bit)));
      }
      EXPECT_TRUE(find_damaged_page(copy.path())) << "bit " << bit << " of byte " << byte;
      for (const Bytes page : pages)
        copy.write(page + byte, bytes_of(sound.substr(page + byte, 1)));
    }
  }
}

}  // namespace
}  // namespace harrow
