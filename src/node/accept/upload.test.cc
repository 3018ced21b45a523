#include "node/accept/upload.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/error.h"
#include "base/file_chunks.h"
#include "base/random.h"
#include "network/testing/archives.h"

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

TEST(Upload, AnotherUploadInItsPlaceIsNotUnpackedForIt) {
  const TemporaryFolder folder;
  const Path body = folder.path() / "body", other = folder.path() / "other";
  Entries entries = matrix_times_vector();
  write_archive(body, entries);
  entries["t0"] = npy("<f4", "(2, 3)", raw<float>({6, 5, 4, 3, 2, 1}));
  write_archive(other, entries);
  Upload upload{.body = std::make_shared<File>(File::open(body)), .options = "{}"};
  upload.checksum = checksum_of(*upload.body, "{}\n");
  EXPECT_NO_THROW(unpack_upload(upload, folder.path() / "first", {}));

  std::filesystem::copy_file(other, body, std::filesystem::copy_options::overwrite_existing);
  EXPECT_THROW(unpack_upload(upload, folder.path() / "second", {}), Corrupt);
}

TEST(Upload, EndlessOptionsAreRefused) {
  EXPECT_THROW(split("{}"), Refused);
  EXPECT_THROW(split("{" + std::string(200 * KiB, ' ') + "}\nPK"), Refused);
}

}  // namespace
}  // namespace harrow
