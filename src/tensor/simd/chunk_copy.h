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
  const PartAddress* parts = nullptr;  // The copy is slower without them.
};

// Lines that wait to be written past the caches. Memory takes them slowly, so a generated kernel
// sends them one at a time while it multiplies.
struct Outbox {
  static constexpr std::size_t kLines = 512;

  Row lines[kLines];
  std::byte* addresses[kLines];
  std::size_t sent = 0, count = 0;
};

struct ChunkKernels {
  // Returns the sum of the squares.
  double (*read)(const Source& source, const ChunkPlaces& chunk, Row* rows);
  // Spoils the rows. With an outbox, the target's lines must be aligned.
  Extent (*write)(Row* rows, const ChunkPlaces& chunk, std::span<const Part> target,
                  Outbox* outbox);
  // Sends the rest, and lets other threads see all that was sent.
  void (*finish)(Outbox& outbox);
};

const ChunkKernels& chunk_kernels(ElementType type);

}  // namespace harrow
