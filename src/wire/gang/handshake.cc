#include "wire/gang/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/codec.h"
#include "base/random.h"

namespace harrow::wire {
namespace {

static_assert(std::has_unique_object_representations_v<Hello>);
static_assert(std::has_unique_object_representations_v<Answer>);
static_assert(std::has_unique_object_representations_v<Proof>);

Nonce new_nonce() {
  Nonce nonce;
  random_hex(nonce.size() / 2).copy(nonce.data(), nonce.size());
  return nonce;
}

bool same(const Digest& left, const Digest& right) {
  return CRYPTO_memcmp(left.bytes.data(), right.bytes.data(), left.bytes.size()) == 0;
}

}  // namespace

Digest name_of(const GangSpec& spec) {
  return digest(bytes_of(encode(spec.job) + encode(spec.epoch) + encode(spec.members)));
}

Hello Signer::hello(const Digest& gang, Rank dialler, Rank listener, std::uint8_t stream,
                    std::uint8_t streams_wanted, const Digest& host) const {
  Hello hello{.stream = stream,
              .streams_wanted = streams_wanted,
              .gang = gang,
              .host = host,
              .dialler = dialler,
              .listener = listener,
              .nonce = new_nonce()};
  hello.signature = sign("hello", hello, {});
  return hello;
}

Answer Signer::answer(const Hello& hello, std::uint8_t streams, const HostCard& card) const {
  const Nonce nonce = new_nonce();
  return {streams, card, nonce, sign(fmt::format("answer {}", streams), hello, nonce, card)};
}

Proof Signer::proof(const Hello& hello, const Answer& answer, const HostCard& card) const {
  return {card, sign("proof", hello, answer.nonce, card)};
}

bool Signer::genuine(const Hello& hello) const {
  return same(hello.signature, sign("hello", hello, {}));
}

bool Signer::genuine(const Hello& hello, const Answer& answer) const {
  return same(answer.signature,
              sign(fmt::format("answer {}", answer.streams), hello, answer.nonce, answer.card));
}

bool Signer::genuine(const Hello& hello, const Answer& answer, const Proof& given) const {
  return same(given.signature, proof(hello, answer, given.card).signature);
}

SealKey Signer::seal_key(const Hello& hello, const Answer& answer, Rank sender) const {
  return {protection_, sign(fmt::format("key of {}", sender), hello, answer.nonce)};
}

Digest Signer::sign(std::string_view purpose, const Hello& hello, const Nonce& second_nonce,
                    const HostCard& card) const {
  std::string text = fmt::format("harrow gang {}:", purpose);
  text.append(reinterpret_cast<const char*>(&hello), offsetof(Hello, signature));
  text.append(second_nonce.data(), second_nonce.size());
  text.append(reinterpret_cast<const char*>(&card), sizeof card);
  Digest signature;
  HARROW_CHECK(HMAC(EVP_sha256(), secret_.data(), secret_.size(),
                    reinterpret_cast<const unsigned char*>(text.data()), text.size(),
                    signature.bytes.data(), nullptr));
  return signature;
}

}  // namespace harrow::wire
