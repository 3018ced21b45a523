// The limits and times of HTTP and of gangs.
#pragma once

#include "base/units.h"

namespace harrow::wire {

// ---- The server ----

// Threads of the server's lanes. They start when needed and end when idle, since 1,000 nodes may
// share one host's process table.
inline constexpr unsigned kQuickThreads = 2;
inline constexpr unsigned kDiskThreads = 3;
inline constexpr unsigned kSlowThreads = 6;
inline constexpr unsigned kReservedSlowThreads = 1;  // A user's task there may take seconds.
inline constexpr unsigned kTransferThreads = 2;      // Move bodies between sockets and files.
inline constexpr Seconds kThreadIdleTime{20};
// How soon a lane that the system has refused its only thread asks again.
inline constexpr Seconds kThreadRetryTime{0.5};

// Every node of a large cluster may call one node at once. Each costs about 1.1 KiB while it waits.
inline constexpr std::size_t kMaxConnections = 2048;

// With TLS, half of that memory goes to sessions instead. The figures are in
// journal/decisions/security.md.
inline constexpr std::size_t kMaxTlsConnections = 1024;
// Sessions that have not yet brought a request's head, at up to 60 KiB each.
inline constexpr std::size_t kHandshakes = 16;
inline constexpr std::size_t kHandshakesPerAddress = 4;
// A handshake that has taken this long, which is several round trips of any network, is evicted in
// favour of one that waits.
inline constexpr Seconds kHandshakePatience{1};
// How often the server looks for such a handshake, while any client waits.
inline constexpr Seconds kHandshakeQueuePeriod{0.05};
// Those that nodes accept, and that our own clients offer.
inline constexpr char kKeyExchanges[] = "X25519:P-256";
// All that a client may send in a handshake. A hello with post-quantum keys has 2 KiB.
inline constexpr Bytes kHandshakeLimit = 8 * KiB;
// Users' sessions that are kept between requests. For peers', see HttpServerOptions.
inline constexpr std::size_t kUsersSessions = 24;
// When all the places for kept sessions are taken, a session is closed for a new one only once it
// has been idle this long. Members report to their coordinator in turn, so plain
// least-recently-used eviction would always close the session that is needed next.
inline constexpr Seconds kSessionTenure{3};
// What a request is charged for its session, and for a record that is part way in or out.
inline constexpr Bytes kTlsSession = 16 * KiB;
inline constexpr Bytes kTlsRecord = 16 * KiB;

// Several times what browsers and our own clients send.
inline constexpr Bytes kHeadLimit = 8 * KiB;
inline constexpr std::size_t kMaxHeaders = 48;

// Memory for unfinished heads and for strangers' replies. Beyond it, connections are closed: see
// server/expendables.h.
inline constexpr Bytes kStrangersBudget = 512 * KiB;
// When connections run out, an address with more than this part of the idle ones loses its own.
inline constexpr double kIdleShareOfAnAddress = 0.25;

// Memory for requests being served and replies being sent: see server/budget.h. Neither clients nor
// the cluster's own calls may take all of it, so that neither can crowd out the other.
inline constexpr Bytes kMessageBudget = 4 * MiB;
inline constexpr Bytes kClientsBudget = 2 * MiB;
inline constexpr Bytes kCallsBudget = 3 * MiB;
inline constexpr Bytes kAdministratorsReserve = 256 * KiB;  // A dozen requests inside TLS.
// A user holds at most this many times what they leave to the others.
inline constexpr Bytes kHeldPerLeft = 3;
// While less than this is free for users, those who hold more give way to those who hold less.
inline constexpr Bytes kRoomForNewcomers = 192 * KiB;
inline constexpr Bytes kRequestOverhead = 1 * KiB;  // Its structures, roughly.

// The server closes a connection that is silent for this long. Clients drop theirs sooner, so that
// they rarely send on one that is closing.
inline constexpr Seconds kSilenceLimit{30};
inline constexpr Seconds kReuseLimit{20};

// How often a request that may take long is checked for a client that has gone.
inline constexpr Seconds kClientCheckPeriod{1};

// How long a refused body is read and discarded. Closing at once would reset the connection, and
// the client would lose the reason.
inline constexpr Seconds kDrainTime{10};

// A body moves through a buffer that stays in cache, and yields its thread after each turn.
inline constexpr Bytes kTransferBuffer = 64 * KiB;
inline constexpr Bytes kTransferTurn = 4 * MiB;
// A transfer thread with nothing else to do waits this long for more, saving two thread switches.
inline constexpr Seconds kTransferLinger{0.002};

// Connections taken before the loop serves the others, and idle ones closed when accept() fails.
inline constexpr std::size_t kAcceptsPerTurn = 64;
// After accept() fails, for want of descriptors say.
inline constexpr Seconds kAcceptPause{0.1};

// ---- The client ----

// What libcurl holds for a request, with its smallest buffers.
inline constexpr Bytes kCurlRequestBytes = 48 * KiB;
inline constexpr Bytes kLeastCurlBuffer = 16 * KiB;
// Requests of one fan-out in flight at once.
inline constexpr std::size_t kFanOut = 64;

// The client keeps this many idle sets of connections, one set for each concurrent caller.
inline constexpr std::size_t kIdleConnectionSets = 4;
inline constexpr long kConnectionsPerSet = 64;

// With TLS libcurl takes about 100 KiB for each connection, so a batch has fewer, and keeps fewer.
inline constexpr std::size_t kTlsCallsAtOnce = 32;
inline constexpr long kTlsConnectionsPerSet = 6;

// ---- Bulk traffic ----

// Between machines, a sender has this much time's worth of traffic in flight: see
// pacing/send_windows.h. It is many round trips of a busy network, but a new TLS connection, which
// waits behind that traffic three times, still comes well within the shortest timeout of 1 s.
inline constexpr Seconds kTimeInFlight{0.05};
inline constexpr Seconds kSendWindowPeriod{0.25};     // How often its rate is measured.
inline constexpr Bytes kFirstSendWindow = 128 * KiB;  // On each link, until then.
inline constexpr Bytes kLeastSendWindow = 32 * KiB;
inline constexpr Bytes kLargestHttpSendWindow = 4 * MiB;  // As the kernel would allow by itself.

// ---- Gangs ----

// Kernel memory for one member's links, shared equally by both directions of each. With 128 KiB
// each way, a link on loopback moved a quarter less than with 256 KiB; more gained nothing.
inline constexpr Bytes kGangSocketMemory = 8 * MiB;
inline constexpr Bytes kLeastLinkBuffer = 256 * KiB;
// Between machines a link carries one buffer in a round trip, so a larger node allows its links
// this fraction of its cap, as far as an ample buffer for each.
inline constexpr Bytes kCapPerSocketMemory = 8;
inline constexpr Bytes kAmpleLinkBuffer = 4 * MiB;

// A stream may go unread for minutes, and its full receiver may then drop a packet for which it had
// promised room. TCP would double its wait each time, and leave the gang stalled long after the
// reading has begun. This must be well under a gang's limit for a stall, of 8 s.
inline constexpr Seconds kLongestLinkBackoff{3};

// A member has a thread for its links for each one that computes, up to what fills 200 Gb/s.
inline constexpr unsigned kMostLinkThreads = 16;
// Its links have this many streams together for each such thread, since an exchange may use only a
// few of them. More would hold more bytes in flight: each stream has at least one packet.
inline constexpr unsigned kStreamsPerThread = 4;
// A message is cut into stripes of at least this size.
inline constexpr Bytes kLeastStripe = 256 * KiB;

// A record has at most this much content, so that it is sealed and opened while in cache. A thread
// that encrypts has one on its stack.
inline constexpr Bytes kLinkRecord = 160 * KiB;
// A record is encrypted in segments of this size, and only as far as its socket has room.
inline constexpr Bytes kEncryptedSegment = 33 * KiB;
// A stream's key is replaced after so many records, well within what TLS 1.3 allows AES-GCM.
inline constexpr std::uint64_t kRecordsPerKey = 1 << 20;

// A compute thread that posts a message moves about this much of it, and then goes on.
inline constexpr Bytes kLinkTurn = 256 * KiB;
// One of the links' own threads moves this much before it turns to another stream.
inline constexpr Bytes kThreadTurn = 1 * MiB;

// A message of up to this size is moved by whoever posts it, which is sooner than waking a thread.
inline constexpr Bytes kTinyMessage = 16 * KiB;

// On loopback, a message of up to this size waits for the computing thread to read it, which saves
// waking another. It holds an exchange's gathered 128 KiB, and fits the least buffer.
inline constexpr Bytes kSmallMessage = 160 * KiB;

// ---- Links within a host ----

// The offers that a member may have to remember, at 64 bytes each, and one link's share of them.
inline constexpr std::size_t kOffersToAMember = 4096;
inline constexpr std::size_t kLeastOffers = 4, kMostOffers = 256;
// A large message is pulled in parts of this size, so that threads can share it.
inline constexpr Bytes kLargestPull = 1 * MiB;
// A link goes on for at most this long once its connection is cut. A beat costs as much as pulling
// 64 KiB, and in a wide gang that is all that a link carries in this time.
inline constexpr Seconds kBeatInterval{1};

// ---- Forming ----

// Links that arrived before their gang's member asked for them: two gangs of the largest size.
inline constexpr std::size_t kLobbySize = 2048;

}  // namespace harrow::wire
