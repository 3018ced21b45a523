// How a node's threads divide a program's work. There are three ways, from the cheapest in time to
// the cheapest in memory:
//
//   - Each thread, or each group of them, takes whole slices, and has a pool of its own.
//   - Each thread takes whole blocks through a phase, and has a workspace of its own.
//   - All threads share each pass over one block, and wait for each other at its end.
//
// Six threads with blocks of 4 MiB need some 80 MiB for the second way. With blocks of 1 GiB they
// may not have the memory, but then a pass is so long that the third way loses little.
#pragma once

#include <vector>

#include "plan/layout/problem.h"

namespace harrow::layout {

// Gives each slice so many threads, and caches to suit their part of the memory. Chooses the second
// or the third way for each phase. The workspace is to be sized afterwards.
void assign_threads(Program& program, unsigned threads, const Problem& problem, Rank gang_size);

// Runs as many slices at once as a node has the threads and the memory for, once the rest of the
// program's memory is known.
void fill_with_slices(Program& program, const Problem& problem);

// Whether a node has about the memory for each of its threads to take whole blocks of this size.
bool suits_a_thread(double block, const Problem& problem);

// The numbers of threads for each slice with which a node's threads could take the first way.
std::vector<unsigned> threads_for_small_slices(const Problem& problem);

}  // namespace harrow::layout
