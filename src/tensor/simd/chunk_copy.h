// Moving a chunk between a tensor and a tile, whose rows may be wide and have their parts apart.
#pragma once

#include "tensor/simd/simd.h"

namespace harrow {

// One part of a tensor. An element is at `origin` plus its whole location times its size.
struct PartAddress {
  std::uintptr_t origin;
  alignas(double) std::byte scale[sizeof(double)];  // In the run's precision.
};

struct ChunkPlaces {
  TilePlaces places;  // With all the lanes of a wide row. Its rows count cache lines.
  RowForm form;
  bool whole_lines = false;  // Whether the lanes fill the row, and each line's are neighbours.
  const PartAddress* parts = nullptr;         // The copy is slower without them.
  std::size_t rows_in_part = places.stretch;  // The rows come in runs of so many in one part.
};

struct ChunkKernels {
  // Returns the sum of the squares.
  double (*read)(const Source& source, const ChunkPlaces& chunk, Row* rows);
  // Spoils the rows. If it `streams`, the target's lines must be aligned, and bypass the caches.
  Extent (*write)(Row* rows, const ChunkPlaces& chunk, std::span<const Part> target, bool streams);
  // Other threads see what was streamed only after this.
  void (*finish_streaming)();
  // These doubles, but for zeros, lie within this power of two, unless that exceeds `enough`.
  int (*spread_log2)(std::span<const Row> lines, int enough);
};

const ChunkKernels& chunk_kernels(ElementType type);

}  // namespace harrow
