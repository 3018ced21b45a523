// How two members prove to each other that they know the secret and mean the same gang. No I/O.
//
//   dialler (the lower rank)                       listener
//     Hello: gang, ranks, nonce, signature  ->     keeps it until its member asks
//                                           <-     Answer: streams, nonce, signature over all
//     Proof: signature over both nonces     ->
//
// If the Hello names the listener's own host, the Answer has its card. If the dialler can reach it
// by that, the Proof has the dialler's, and the listener says in one more byte whether it can too.
//
// Signatures are HMAC-SHA256 under the cluster's secret, which never crosses the wire. A recorded
// Hello can be played again, but its Proof cannot. See docs/formats/gang-link.md.
#pragma once

#include "base/checksum.h"
#include "wire/gang.h"
#include "wire/gang/host/neighbour.h"
#include "wire/gang/seal.h"

namespace harrow::wire {

// Neither HTTP nor TLS begins with it. A new version of this protocol takes another.
inline constexpr std::byte kGangFirstByte{0xA2};

using Nonce = std::array<char, 32>;

// These are sent as they lie in memory, and have no padding.
struct Hello {
  std::array<std::byte, 2> protocol{kGangFirstByte};
  std::uint8_t stream = 0;  // Of the link.
  std::uint8_t streams_wanted = 1;
  Digest gang;
  Digest host;  // Zeros, if it wants no link within a host.
  Rank dialler = 0;
  Rank listener = 0;
  Nonce nonce{};
  Digest signature;
};

struct Answer {
  std::uint64_t streams = 1;  // That the link is to have.
  HostCard card;
  Nonce nonce{};
  Digest signature;
};

struct Proof {
  HostCard card;
  Digest signature;
};

// Names the job, the epoch and every member's place.
Digest name_of(const GangSpec& spec);

class Signer {
 public:
  explicit Signer(std::string secret, Protection protection = Protection::kChecksum)
      : secret_(std::move(secret)), protection_(protection) {}

  Hello hello(const Digest& gang, Rank dialler, Rank listener, std::uint8_t stream = 0,
              std::uint8_t streams_wanted = 1, const Digest& host = {}) const;
  Answer answer(const Hello& hello, std::uint8_t streams, const HostCard& card) const;
  Proof proof(const Hello& hello, const Answer& answer, const HostCard& card) const;

  bool genuine(const Hello& hello) const;
  bool genuine(const Hello& hello, const Answer& answer) const;
  bool genuine(const Hello& hello, const Answer& answer, const Proof& proof) const;

  // Seals what `sender` sends on this stream, so that it fits no other.
  SealKey seal_key(const Hello& hello, const Answer& answer, Rank sender) const;

 private:
  Digest sign(std::string_view purpose, const Hello& hello, const Nonce& second_nonce,
              const HostCard& card = {}) const;

  std::string secret_;
  Protection protection_;
};

}  // namespace harrow::wire
