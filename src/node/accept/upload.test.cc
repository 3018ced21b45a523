#include "node/accept/upload.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/error.h"
#include "base/random.h"

namespace harrow {
namespace {

using Parts = std::pair<std::string, std::string>;

Parts split(const std::string& body) {
  const TemporaryFolder folder;
  File file = File::create(folder.path() / "body");
  file.write(0, bytes_of(body));
  const std::string options = take_options(file, 100 * KiB);
  return {options, read_file(file.path())};
}

TEST(Upload, ABareNetworkIsLeftAlone) {
  EXPECT_EQ(split("PK\n{}"), Parts("{}", "PK\n{}"));
  EXPECT_EQ(split(""), Parts("{}", ""));
}

TEST(Upload, OptionsOfAnyLengthComeOffWhole) {
  std::string network = "PK";
  while (network.size() < 200 * KiB) network += random_hex(100);
  for (const std::size_t padding : {0, 4093, 4094, 65533, 70000}) {
    const std::string options = "{" + std::string(padding, ' ') + "}";
    EXPECT_TRUE(split(options + "\n" + network) == Parts(options, network)) << padding;
  }
}

TEST(Upload, EndlessOptionsAreRefused) {
  EXPECT_THROW(split("{}"), Refused);
  EXPECT_THROW(split("{" + std::string(200 * KiB, ' ') + "}\nPK"), Refused);
}

}  // namespace
}  // namespace harrow
