#include "wire/gang/seal.h"

#include <cstring>

#include "wire/tunables.h"

namespace harrow::wire {

Bytes Seal::segment_size() const {
  return encrypts() ? kEncryptedSegment : kLinkRecord;
}

void Seal::begin_record(std::uint64_t head) {
  head_ = head;
  if (++number_ % kRecordsPerKey == 0) {
    key_.secret = digest(std::as_bytes(std::span(key_.secret.bytes)));
  }
}

Tag Seal::close(std::uint8_t segment, Stretches content, std::span<std::byte> encrypted) const {
  return encrypts() ? AesGcm::fastest().encrypt(for_gcm(segment), content, encrypted)
                    : checksum_of(content);
}

bool Seal::open(std::uint8_t segment, Stretches content, const Tag& tag) const {
  return encrypts() ? AesGcm::fastest().decrypt(for_gcm(segment), content, tag)
                    : checksum_of(content) == tag;
}

Tag Seal::checksum_of(Stretches content) const {
  ChecksumStream stream(checksum(std::as_bytes(std::span(key_.secret.bytes))) + number_);
  stream.add(std::as_bytes(std::span(&head_, 1)));
  for (const std::span<std::byte> stretch : content) stream.add(stretch);
  const Checksum sum = stream.finish();
  Tag tag{};
  std::memcpy(tag.data(), &sum, sizeof sum);
  return tag;
}

// No nonce is used for two segments with one key, since each direction of each stream has its own.
GcmRecord Seal::for_gcm(std::uint8_t segment) const {
  GcmRecord record;
  std::memcpy(record.key.data(), key_.secret.bytes.data(), record.key.size());
  std::memcpy(record.nonce.data(), &number_, sizeof number_);
  std::memcpy(record.head.data(), &head_, sizeof head_);
  record.nonce[sizeof number_] = segment;
  return record;
}

}  // namespace harrow::wire
