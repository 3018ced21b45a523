#include "execute/operations/snapshot_file.h"

#include "base/hang_detection/watched_thread.h"
#include "base/random.h"
#include "execute/transfers.h"

namespace harrow {
namespace {

// What a record has before its elements.
struct Head {
  explicit Head(const Share& share) : magnitudes(share.pieces_per_block) {}

  std::span<std::byte> bytes() { return std::as_writable_bytes(std::span(magnitudes)); }

  // A record that another value, slice, run or job left in the same place counts as damaged.
  Checksum checksum_with(std::span<const std::byte> elements, std::uint64_t writer,
                         std::uint64_t value, std::uint64_t block, std::uint64_t slice) {
    const std::uint64_t identity[] = {writer, value, block, slice};
    ChecksumStream stream;
    stream.add(std::as_bytes(std::span(identity)));
    stream.add(bytes());
    stream.add(elements);
    return stream.finish();
  }

  std::vector<Magnitude> magnitudes;
};

}  // namespace

SnapshotFile::SnapshotFile(Context& context, const Path& path)
    : context_(context),
      places_(layout::place_on_disk(context.program, context.block_map.block_share(context.rank))),
      file_(file_exists(path) ? File::reopen(path) : File::create(path)),
      identity_(random_word()) {}

void SnapshotFile::execute(const Copy& copy, std::uint64_t slice) {
  Values& values = context_.values;
  if (context_.program.values[copy.result].on_disk()) {
    write(copy.result, values.share(copy.input), slice);
    return values.release(copy.input);
  }
  try {
    read(copy.input, values.start_share(copy.result), slice);
  } catch (const Corrupt& error) {
    // Nothing that the job has stored is at fault, so no checkpoint must be given up for it.
    throw Unavailable("its disk has damaged a snapshot: {}", error.what());
  }
}

void SnapshotFile::write(ValueId on_disk, Share& share, std::uint64_t slice) {
  const auto elements =
      context_.values.workspace().first(share.pieces_per_block * share.piece_bytes);
  Head head(share);
  for (std::uint64_t block = share.blocks.begin; block < share.blocks.end; ++block) {
    for (std::size_t i = 0; const Piece& piece : share.block(block)) {
      piece.elements.copy_to(&elements[i * share.piece_bytes]);
      head.magnitudes[i++] = piece.magnitude;
    }
    Checksum sum = head.checksum_with(elements, identity_, on_disk, block, slice);
    Bytes offset = offset_of(on_disk, share, block);
    for (const std::span<std::byte> part : {head.bytes(), bytes_at(sum), elements}) {
      file_.write(std::exchange(offset, offset + part.size()), part);
    }
    count_block(share);
  }
}

void SnapshotFile::read(ValueId on_disk, Share& share, std::uint64_t slice) {
  const auto elements =
      context_.values.workspace().first(share.pieces_per_block * share.piece_bytes);
  Head head(share);
  for (std::uint64_t block = share.blocks.begin; block < share.blocks.end; ++block) {
    Checksum sum = 0;
    Bytes offset = offset_of(on_disk, share, block);
    for (const std::span<std::byte> part : {head.bytes(), bytes_at(sum), elements}) {
      file_.read(std::exchange(offset, offset + part.size()), part);
    }
    if (sum != head.checksum_with(elements, identity_, on_disk, block, slice)) {
      throw Corrupt("block {} fails its checksum", block);
    }
    for (std::size_t i = 0; Piece & piece : share.block(block)) {
      piece.elements = context_.values.pool().allocate(share.piece_bytes);
      piece.elements.copy_from(&elements[i * share.piece_bytes]);
      piece.magnitude = head.magnitudes[i++];
    }
    count_block(share);
  }
}

Bytes SnapshotFile::offset_of(ValueId on_disk, const Share& share, std::uint64_t block) const {
  return places_.offsets.at(on_disk) +
         (block - share.blocks.begin) *
             block_bytes_on_disk(context_.program.values[on_disk], context_.values.element());
}

void SnapshotFile::count_block(const Share& share) {
  hang_detection::beat();
  context_.count_done(1.0 / share.blocks.size());
  context_.supervisor.check_alive();
}

}  // namespace harrow
