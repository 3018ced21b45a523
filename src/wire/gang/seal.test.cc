#include "wire/gang/seal.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "wire/transport.h"
#include "wire/tunables.h"

namespace harrow::wire {
namespace {

TEST(AesGcm, WhatOneLibraryEncryptsTheOtherDecryptsHoweverItIsCut) {
  std::minstd_rand random(1);
  const auto cut = [&](std::span<std::byte> rest) {
    Transport::Buffers stretches;
    for (; !rest.empty(); rest = rest.subspan(stretches.back().size())) {
      stretches.push_back(rest.first(1 + random() % std::min(rest.size(), 2ul << random() % 13)));
    }
    return stretches;
  };
  for (int round = 0; round < 2000; ++round) {
    const GcmRecord record{{std::uint8_t(round), 2}, {3}, {4}};
    std::vector<std::byte> plain(1 + random() % 20000), sent(plain.size());
    std::ranges::generate(plain, [&] { return std::byte(random()); });
    const AesGcm& sender = round % 2 ? AesGcm::fastest() : AesGcm::portable();
    const AesGcm& receiver = round % 2 ? AesGcm::portable() : AesGcm::fastest();
    const Tag tag = sender.encrypt(record, cut(plain), sent);
    std::vector<std::byte> damaged = sent;
    damaged[random() % damaged.size()] ^= std::byte{1};
    ASSERT_FALSE(receiver.decrypt(record, cut(damaged), tag));
    ASSERT_TRUE(receiver.decrypt(record, cut(sent), tag));
    ASSERT_TRUE(sent == plain);
  }
}

TEST(Seal, BothEndsChangeTheirKeyAtTheSameRecord) {
  const SealKey key{Protection::kEncryption, digest(bytes_of("key"))};
  Seal sender(key), receiver(key);
  for (std::uint64_t number = 1; number <= kRecordsPerKey; ++number) {
    sender.begin_record(8);
    receiver.begin_record(8);
  }
  std::array<std::byte, 8> plain{}, sent{};
  const Tag tag = sender.close(0, Transport::Buffers{plain}, sent);
  GcmRecord under_first_key{.nonce = {0, 0, kRecordsPerKey >> 16}, .head = {8}};
  std::copy_n(key.secret.bytes.begin(), under_first_key.key.size(), under_first_key.key.begin());
  auto copy = sent;
  EXPECT_FALSE(AesGcm::portable().decrypt(under_first_key, Transport::Buffers{copy}, tag));
  EXPECT_TRUE(receiver.open(0, Transport::Buffers{sent}, tag));
  EXPECT_EQ(sent, plain);
}

}  // namespace
}  // namespace harrow::wire
