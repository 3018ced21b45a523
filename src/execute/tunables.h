// The executor's memory outside the pool, all of which the plan's memory bound allows for; and the
// processor time after which its work counts as spinning.
#pragma once

#include "base/units.h"

namespace harrow {

// Of Program::cache_bytes, sliced leaves get one part in so many, and compiled phases the rest. All
// the forms of one leaf may take as much of the leaves' part.
inline constexpr Bytes kCacheParts = 8;

// Slices side by side are added up, and may be checkpointed, about this often.
inline constexpr Seconds kBatchTime{0.1};

// The share of a phase's progress that its arriving messages count for; its computed blocks count
// for the rest. Messages keep the pace of the links or of the computing, whichever is slower. But
// within a host they come last, and the two shares are swapped.
inline constexpr double kProgressByReceiving = 0.9;

// Within a host a message costs about as much as copying 64 KiB, so pieces are gathered up to this
// size. The window has room for so many, lest a member wait for one peer at a time.
inline constexpr Bytes kHostMessageBytes = 1 * MiB, kHostMessagesInWindow = 4;

// Captures are written and read through this much. A read may be a request to another node, so it
// must be large enough to hide a round trip.
inline constexpr Bytes kCaptureBufferBytes = 512 * KiB;
// A restore asks for this much at a time where the pool has it idle. Each read waits for a round
// trip, which takes over 10 ms between busy hosts.
inline constexpr Bytes kRestoreReadBytes = 8 * MiB;
// A large member asks for at least this much. A reader then waits for the slowest of six holders,
// so each stream has a second one that keeps the link busy meanwhile.
inline constexpr Bytes kLargeReadAhead = 4 * MiB;
inline constexpr unsigned kReadersPerStream = 2;
// Pinned pieces are given back to the pool each time that this much of them has been spilled.
inline constexpr Bytes kSpillTurnBytes = 1 * MiB;
// Copying to a file is faster than sending, so one spiller serves this many streams.
// More would only share the disk, and delay the pieces that are needed first.
inline constexpr unsigned kStreamsPerSpiller = 2;
// A capture that is not spilled may pin this many pieces, however small. Their records take less
// memory than a spiller's buffer.
inline constexpr std::uint64_t kPinsWithoutSpilling = 2048;

// A gang first looks whether a checkpoint is overdue after this much predicted time, which gives it
// a pace. One that is a thousand times slower than predicted has then run for two seconds.
inline constexpr Seconds kEarlyFirstLook{0.002};
// Each member counts by itself, so a gang that may have members of format 9 looks when those do.
inline constexpr Seconds kFirstLookAfter{0.1};
// Work that took less counts as having taken this long: a few quick operations say nothing of how
// long the next will take.
inline constexpr Seconds kLeastTimeForAPace{1};

// An operation that is predicted to be shorter is never cut into stages. A gang that is fifty times
// slower than predicted then takes ten seconds over it.
inline constexpr Seconds kLeastTimeForStages{0.2};

// A sum file is added to in chunks of at most this many elements. Part of its format.
inline constexpr std::uint64_t kSumChunkElements = 1024;

// The result is written in rows of up to this many elements. Times a chunk, it makes 2 MiB.
inline constexpr std::uint64_t kResultRowElements = 128;

// A leaf is read in rows of up to this many elements: one page of the leaf file.
inline constexpr std::uint64_t kLeafRowElements = 512;

// A piece of work may take this long, and this much more for each multiply-add and for each element
// that it moves. Those are about a thousand times what a core needs, which leaves room for
// sanitizers, a build without optimisation, and subnormal numbers.
inline constexpr Seconds kLeastAllowance{15};
inline constexpr Seconds kAllowancePerMultiplyAdd{0.25e-6};
inline constexpr Seconds kAllowancePerElement{2e-6};

}  // namespace harrow
