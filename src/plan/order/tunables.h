// The order search's tunables. Work is counted in complex multiply-adds at the speed of zgemm, and
// a width is log2 of a tensor's elements. journal/decisions/order-search.md has the measurements.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace harrow::order {

// Widths are sums of logarithms, so equal ones may differ by rounding.
inline constexpr double kWidthTolerance = 1e-6;

// Costs within this ratio count as equal, so that rounding alone never replaces an order.
inline constexpr double kNearlyOne = 1 + 1e-9;

// ---- What is hopeless

// No slicing saves a tree this wide, and merely holding its legs would take too much memory.
inline constexpr double kHopelessWidth = 120;
// Slice numbers must stay well inside 64 bits.
inline constexpr double kMostSlices = 0x1p48;
// Nobody waits this long for an answer.
inline constexpr Seconds kAbsurdTime{365 * 86400.0};
// Slicing that multiplies the work by this much is absurd too, once it takes long enough to matter.
inline constexpr double kAbsurdOverhead = 100;
inline constexpr Seconds kAbsurdOverheadTime{3600};
// No search makes up for this ratio of memory or of time, so it is given up after so long.
inline constexpr double kHopelessRatio = 1e6;
inline constexpr Seconds kHopelessBudget{4};
// Any other refusal has had at least this long a search, unless the user set its budget. However
// short that is, or however busy the machine, it has had so many searches with different seeds.
inline constexpr Seconds kLeastBudgetToRefuse{6};
inline constexpr std::size_t kLeastSearchesToRefuse = 4;

// A rough plan that may not fit counts as this many times as slow, for each bit that is in doubt.
inline constexpr double kGamblePenalty = 4;

// ---- First trees, and sweeps

// Simplifying takes only steps that are too cheap to matter: log2 of their multiply-adds.
inline constexpr double kNegligibleStep = 12;
// log2 of the elements of a plaquette with bonds of 2, kets and bras together.
inline constexpr double kWidestJoinedGroup = 16;
// An index on more tensors says little about which are neighbours, and has too many pairs to try.
// It leaves room for a qubit that has a diagonal gate with each other qubit of a state vector.
inline constexpr std::size_t kMostNeighbours = 64;
// A greedy search holds about so many possible steps, of 16 bytes each, but a few for each tensor.
inline constexpr std::size_t kMostOffers = 1 << 16, kLeastOffers = 16;
// Twins are chance, not kets and bras, unless this share of the tensors has one.
inline constexpr double kTwinShare = 0.6;
// A bond is a shortcut if a search of so many tensors finds no other way between its ends.
inline constexpr std::size_t kDetourTensors = 128;
// If more than this share would be, the network just has long cycles, and none is.
inline constexpr double kMostShortcutShare = 0.2;
// In a drawing, such a bond pulls its ends together only so much as any other.
inline constexpr double kShortcutConductance = 0.02;
// A drawing of n tensors diffuses for kDiffusionSteps * sqrt(n) steps, and damps the modes that
// decay by over kSlowModeGap / n in a step. On a square, the two slowest decay by 2.5 / n and the
// third by twice that, which leaves it at a fiftieth of their size.
inline constexpr double kSlowModeGap = 20, kDiffusionSteps = 10;
// A search of a whole sweep starts from the narrowest cut in a window with this share of it.
inline constexpr double kCutWindowShare = 0.35;
// log2 of a hill's look-ahead (hill.h), in steps, is drawn between these. The hills then range from
// a part of one row to a square patch of a wide lattice.
inline constexpr double kLeastLookAhead = 3, kMostLookAhead = 8.5;
// This share of the repairs starts from a drawing, and the others from the tree's own order.
inline constexpr double kDrawnShare = 0.65;
// A region that was drawn is swept in the best of so many random directions.
inline constexpr std::size_t kDirections = 8;
// So many places are tried for going back from a beam's order to the old one.
inline constexpr std::size_t kHandovers = 8;
// A repair has failed unless it lowers the sweep's cost by this ratio.
inline constexpr double kRepairGain = 1.01;
// The first round's repairs end after so many failures in a row, or so much effort for each tensor.
inline constexpr std::size_t kFirstFailures = 6;
inline constexpr Seconds kFirstRepairTimePerTensor{200e-6};
// Later rounds get multiples of both, but only up to this one, so that a long search goes mostly to
// annealing.
inline constexpr std::size_t kLargestRepairScale = 16;
// A failure counts less, by up to this share, on a small hill that has most of the cost: that is
// a sign of a front gone wrong, and is worth more attempts.
inline constexpr double kCliffForgiveness = 0.85;
// Annealing can rearrange all of a network with fewer tensors than this. Its effort for repairs is
// therefore cut, by the square of its size over this one.
inline constexpr double kLargeNetwork = 1500;
// With so many, even the first round takes seconds, and is cut short if the run would take less.
inline constexpr double kHugeNetwork = 10'000;
// A few wide steps decide how many nodes a job needs. Repairs try to narrow the widest, as many as
// together have less than this share of the work.
inline constexpr double kRareWork = 0.1;
// An end of a sweep begins after its last step with this share of a typical step's work. So many
// hills are tried there, with a look-ahead of up to 2 to this power; each is bisected so many
// times, and annealed for so many iterations.
inline constexpr double kShoulderShare = 0.25;
inline constexpr std::size_t kEndHills = 3;
inline constexpr double kMostEndLookAhead = 6;
inline constexpr std::size_t kEndAttempts = 8, kEndIterations = 32;
// A larger hill, as in a deep circuit, would take too long for what it gains.
inline constexpr std::size_t kMostEndTensors = 160;
// Other ends make one more candidate to anneal and lay out, so they must save this ratio of work.
inline constexpr double kEndGain = 1.015;
// Their search takes about so long, and is likely to save so many typical steps. Each further one
// saves only this share of what the last did.
inline constexpr Seconds kEndsTime{0.05};
inline constexpr double kEndSteps = 16, kFurtherEndsGain = 0.25;
// A sweep passes a narrow cut at least once in so many steps. Two legs of that cut are on the same
// front if they are connected through the tensors nearest to it, so many for each leg.
inline constexpr std::size_t kRowSteps = 64;
inline constexpr std::size_t kBandTensorsPerLeg = 16;
// In a sweep each bit that would not fit the cluster counts as so many doublings of a step's work,
// so that one step too wide outweighs the rows of work that it might save.
inline constexpr double kSweepExcessPenalty = 6;
// A step with a large operand cannot work in place, and counts as up to one bit wider. That rises
// evenly as the operand's width goes from kLightOperand to kHeavyOperand.
inline constexpr double kLightOperand = 10, kHeavyOperand = 16;
// A beam ranks its states by work so far plus this many multiply-adds for each boundary element.
inline constexpr double kBeamHorizon = 256;
// A step that reaches for the boundary's oldest leg is charged so many more for each element.
inline constexpr double kAgeCharge = 0.5;
inline constexpr std::size_t kFirstBeam = 8;
// Bounds the beam's width times the number of tensors, at 8 bytes each.
inline constexpr std::size_t kMostBeamTrail = 1 << 17;
inline constexpr std::size_t kWidestBeam = 512;
// Each bisection draws the least share of a side from between this and a half.
inline constexpr double kLeastSideShare = 0.05;

// ---- Fusion

// It is tried if this share of the indices is on more than two tensors.
inline constexpr double kLeastHyperShare = 0.1;
// It takes apart the operands up to the second width, of tensors that have at least the first.
inline constexpr double kLeastFusingWidth = 16, kWidestRegrouped = 12;
// A step starts from at most so many indices of the running tensor, and its operand is so wide.
inline constexpr unsigned kMostFusedAdvances = 3;
inline constexpr double kWidestFused = 9;
// A pass ends once its steps have touched this width, so each bit costs a share of a pass.
inline constexpr double kTileWidth = 12, kWorkOfTileBit = 1.5;
// Steps whose merits are within this ratio are chosen at random.
inline constexpr double kFusionNoise = 1.05;
// Sparing indices takes about 4% more flops. That pays if sending an element takes as long as so
// many multiply-adds. On one host it takes 80 for each thread, and on a node of 64 cores about 600.
inline constexpr double kDearElement = 300;

// ---- Scoring

// Multiply-adds that moving one element of a step costs: inside a tile, in a pass over memory, and
// in a pass that also packs it into panels. As in the cost model (tensor/tunables.h).
inline constexpr double kFusedElement = 1.5;
inline constexpr double kPassElement = 15;
inline constexpr double kPanelElement = 27;
// A run of steps passes over memory once for every kSummedPerPass bits of indices that it sums, and
// sends its whole tensor once for every kSummedPerExchange. Both are far more than a tile or a
// block holds, since steps often sum what the ones before them added.
inline constexpr double kSummedPerPass = 60;
inline constexpr double kSummedPerExchange = 100;
// Elements of the largest operand that fuses freely, and of the largest tensor that stays in cache.
inline constexpr double kFusedOperand = 1 << 12;
inline constexpr double kCachedTensor = 1 << 14;
// An operand is replicated if it is narrower by this much than what one node holds.
inline constexpr double kReplicatedMargin = 3;
// If it is not narrower by this much, no layout replicates it.
inline constexpr double kLeastReplicatedMargin = 1.5;
// Multiply-adds lost in setting up a step (about 1 us) and a slice (about 20 us).
inline constexpr double kStepOverhead = 8e3;
inline constexpr double kSliceOverhead = 1.5e5;
// When ranking by flops, elements only break ties, in favour of narrow trees.
inline constexpr double kTieBreakElement = 0.002;
// A gang loses this many times what its bytes alone take: to messages, small blocks and forming.
inline constexpr double kExchangeOverhead = 3;
// Bits by which the tensors between phases may be narrower than the widest inside one.
inline constexpr double kTransientWidth = 4.5;
// What the sweeps of one search after another take that for. The more it is, the more they avoid
// multiplies, whose tensors are whole.
inline constexpr std::array kTransientWidths{0.0, kTransientWidth, kTransientWidth / 2};
// Elements for each member, below which a larger gang is no faster.
inline constexpr double kLeastShare = 1 << 17;
// Nodes held are lost to other jobs, so each doubling of the least gang counts as this much time.
inline constexpr double kGangDoublingPenalty = 0.12;
// Processors are lost to them too. A time is multiplied by this power of the share of them that it
// keeps busy, so that slicing which doubles the work must save over 3% of the time.
inline constexpr double kBusyNodesExponent = 0.05;
// A job that needs nearly all the nodes pauses when one fails, which counts as this ratio of time.
inline constexpr double kTightShare = 0.95;
inline constexpr double kTightPenalty = 1.25;

// ---- Annealing. At temperature T, a rotation that doubles its steps' work has odds 2^(-1/T).

inline constexpr double kHot = 0.6;
inline constexpr double kWarm = 0.4;
inline constexpr double kCold = 0.02;
// Each bit beyond the width limit counts as this many doublings of a rotation's work.
inline constexpr double kExcessPenalty = 2;
// The share of a step's exchanging that a rotation is charged. All of it buys too many flops.
inline constexpr double kExchangeCharge = 0.5;
// A search that avoids large operands counts their steps up to so many times.
inline constexpr double kMostAversion = 4;
// After each new slice the tree is annealed for this fraction of the round.
inline constexpr std::size_t kRepairDivisor = 2;
// Bits by which annealing may widen a sweep: room for a physical index.
inline constexpr double kWidening = 2;
// So many orders are kept to be run in parts, from among those within so many bits of not fitting.
inline constexpr std::size_t kTooWideOrders = 8;
inline constexpr double kNearlyTooWide = 1;
// Annealing iterations between two attempts to trade one sliced index for another.
inline constexpr std::size_t kIterationsPerTrade = 16;

// ---- Effort

// What trying one rotation takes on one core, and what other work takes in rotations.
inline constexpr Seconds kRotationTime{70e-9};
inline constexpr double kRotationsPerBeamMove = 1;
inline constexpr double kRotationsPerDiffusedPin = 0.04;
inline constexpr double kRotationsPerListedTensor = 0.5;
inline constexpr double kRotationsPerSortedTensor = 2;
inline constexpr double kRotationsPerArc = 0.05;
inline constexpr double kRotationsPerCutMove = 8;
inline constexpr double kRotationsPerStartTensor = 25;
inline constexpr double kRotationsPerSlicingTensor = 6;

inline constexpr double kBudgetShare = 0.1;  // Of the predicted run time.
// What polishing a long tree is likely to save, as a share of its run: one more round, once repairs
// have found nothing to mend, or the layout of one more finalist.
inline constexpr double kPolishGain = 0.005;
// The same for a finalist whose estimate says little, as on a compact network.
inline constexpr double kDoubtfulFinalistGain = 0.1;
// Only a job that a real cluster would accept, and that would run for long, may use more than this
// share of the ceiling.
inline constexpr double kOrdinaryShare = 0.15;
// Shares of that time for searching and for laying out. The rest finishes the plan.
inline constexpr double kSearchShare = 0.75;
inline constexpr double kLayoutShare = 0.125;
// However busy the machine, the user's own budget buys this share of itself in counted effort.
inline constexpr double kLeastBoughtShare = 0.25;
// A shorter search is over before more threads would help.
inline constexpr Seconds kLeastThreadedBudget{0.02};
// Annealing iterations of the first round. Later ones double, until one takes this share of the
// budget.
inline constexpr std::size_t kFirstIterations = 8;
inline constexpr double kLongestRoundShare = 0.06;
// The first round may have so many more sweeps. One that replaces a sweep gone wrong is likely to
// save this share of the run.
inline constexpr std::size_t kMoreFirstSweeps = 3;
inline constexpr double kNewSweepGain = 0.75;
// A small network whose sweeps differ by this ratio gets up to so many more draws, of about this
// long each, which are likely to save this share of the run. A draw repairs the last sweep again,
// unless that has failed so often in a row. See journal/decisions/luck-with-sweeps.md.
inline constexpr double kSpreadOfLottery = 10;
inline constexpr std::size_t kMostDraws = 96, kFailuresOfDraw = 2;
inline constexpr Seconds kDrawTime{0.1};
inline constexpr double kGainOfDraws = 0.8;
// A tree is long if its work is spread as widely as over so many equal steps.
inline constexpr double kLongSteps = 64;
// Cheaper ends may gain up to this ratio, and leave much of a long tree's work in a few steps.
inline constexpr double kMostGainOfEnds = 1.4;
// Searching a compact network for longer often halves its work, and takes one core where the run
// takes them all. So it may also have this share of the run's core-seconds, up to this long.
inline constexpr double kCompactCoreShare = 0.02;
inline constexpr Seconds kCompactBudget{0.5};
// A large network has this share instead: if it seems compact, its sweep may have gone wrong.
inline constexpr double kLargeCoreShare = 0.06;
// Any network may have that share, up to this long, if it would wait for other jobs meanwhile.
inline constexpr Seconds kBusyClusterBudget{2};
// A smaller gain than this ratio is not progress.
inline constexpr double kProgress = 1.03;
// If the search last made progress after an effort of E, it has converged at patience * E. The
// three figures are for a long network, for a compact one, and for a budget that the user set.
inline constexpr double kLongPatience = 3;
inline constexpr double kPatience = 16;
inline constexpr double kGivenBudgetPatience = 256;
// A late gain still pays if the job runs for hours. So the search goes on for at least a share of
// the run time, one for long networks and one for compact ones, but no longer than kMostPatience *
// E.
inline constexpr double kLongLeastShare = 0.01;
inline constexpr double kLeastShareOfRun = 0.02;
inline constexpr double kMostPatience = 1024;
// If memory makes the plan slower by this ratio than the fastest tree seen, or leaves none, the
// search begins again, up to so many times, each with twice the effort.
inline constexpr double kDisappointment = 1.3;
inline constexpr std::size_t kMostSearches = 12;
// A layout that is slower than its estimate by over this ratio also leads to another search.
inline constexpr double kWorstEstimate = 3;
// A plan that so many further searches in a row have not bettered is kept.
inline constexpr std::size_t kFutileSearches = 3;
// The user's own path has few good slicings, and so many attempts find one.
inline constexpr std::size_t kSlicingAttempts = 16;
// A method that trails the best by this ratio gets only this fraction of a round's effort.
inline constexpr double kTrailing = 3;
inline constexpr std::size_t kTrailingDivisor = 8;
// Annealing has never made up for this ratio of work against a long tree.
inline constexpr double kOutclassed = 1e4;
// So many candidates are laid out, if their scores are within this ratio of the best and their
// widths differ by so many bits, or only one of two has an operand of over so many elements.
inline constexpr std::size_t kFinalists = 3;
inline constexpr double kFinalistRatio = 1.6;
inline constexpr double kDistinctWidth = 0.5;
inline constexpr double kLargeOperand = 1 << 16;
// So many gambles (contest.h) are kept, if their peaks differ by so many bits.
inline constexpr std::size_t kGambles = 4;
inline constexpr double kDistinctPeak = 0.02;
// What one layout takes.
inline constexpr Seconds kLayoutTimePerTensor{30e-6};
// What a layout takes when every size of block has to be tried, because none fits.
inline constexpr Seconds kFailedLayoutTimePerTensor{100e-6};
// What one search thread holds for each tensor: a tree, or a beam.
inline constexpr Bytes kThreadBytesPerTensor = 1 * KiB;

}  // namespace harrow::order
