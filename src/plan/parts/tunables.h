// Figures that steer the choice of steps to run in parts. None of them affects a result.
#pragma once

#include <cstddef>

#include "base/units.h"

namespace harrow::parts {

// Parts are tried if memory has made a plan so many times dearer, and kept if they gain as much.
inline constexpr double kLeastGain = 1.15;
// Beyond this, the plan warns.
inline constexpr double kWarnedOverhead = 10;

// Of one stretch. A cylinder with bonds of 5 has 625 parts.
inline constexpr double kMostParts = 1024;
inline constexpr std::size_t kMostSteps = 512;
// A stretch begins and ends where the tensor takes at most this share of the room.
inline constexpr double kNarrowShare = 0.6;
// For each end, so many beginnings are tried.
inline constexpr std::size_t kMostBeginnings = 16;
// A phase can hide a tensor that is too wide, if its blocks take at most this share of a node.
// A step with a larger operand is taken to be a multiply, which no stretch has.
inline constexpr double kBlockShareOfNode = 1.0 / 32;
// A stretch's operands are all live at once, and may take this share of a node.
inline constexpr double kOperandShareOfNode = 0.125;

// Work is counted in multiply-adds: for an element that a step writes, for one that a part reads
// from memory, and for setting up a step.
inline constexpr double kWorkOfElement = 4, kWorkOfReadElement = 8, kWorkOfStep = 4000;

// Each part is written out in the program, in about so many bytes and so many more for each step.
inline constexpr Bytes kBytesPerPart = 1500, kBytesPerStep = 70;
// All of them may take this share of a node or of planning's memory, and never more than the limit.
inline constexpr double kProgramShareOfMemory = 0.25;
inline constexpr Bytes kMostProgramBytes = 128 * MiB;

// Only a layout tells whether a choice fits. So each order has up to so many, and each of those
// needs at most this share of the memory of the one before.
inline constexpr std::size_t kChoicesPerOrder = 4;
inline constexpr double kLeanerShare = 0.93;
// The first is for that share of the cluster. None is made for less than this one.
inline constexpr double kLeastShareOfCluster = 0.4;
// A choice that leaves no slack and no spare nodes counts as so many times slower.
inline constexpr double kTightPenalty = 1.1;
// So many are laid out. Once one fits, only a job this long gets a second, from another order.
inline constexpr std::size_t kMostLayouts = 5;
inline constexpr Seconds kLeastTimeForRival{20};
inline constexpr double kRivalRatio = 1.3;
// A layout that needs up to so many times a node's memory is a near miss.
inline constexpr double kNearMiss = 1.2;
// Advice on the number of nodes is tried so many times, each time with this many times more.
inline constexpr std::size_t kAdviceAttempts = 3;
inline constexpr double kAdviceGrowth = 1.15;

}  // namespace harrow::parts
