#include "execute/capture.h"

#include <algorithm>
#include <atomic>

#include "base/codec.h"
#include "base/hang_detection/tick.h"
#include "base/hang_detection/watched_thread.h"
#include "execute/inheritance.h"
#include "execute/stages.h"
#include "execute/transfers.h"
#include "execute/tunables.h"

namespace harrow {
namespace {

constexpr std::uint64_t kCaptureFormat = 3;
// A mirrored plan's captures of format 3 may hold an error that has outgrown the value.
constexpr std::uint64_t kMirroredCaptureFormat = 4;
constexpr std::uint64_t kSumRecord = UINT64_MAX;  // Stands for a value's id.

// What every checksum in a capture is seeded with.
struct CaptureIdentity {
  std::uint64_t format = 0;
  Position position;
  SliceRange range;
  std::uint32_t run = 0;
  std::optional<std::uint64_t> leaves;  // Jobs of one structure differ in nothing else.
};

Bytes record_bytes(Bytes elements) {
  return sizeof(Magnitude) + elements + sizeof(Checksum);
}

Transport::Buffers buffers_of(Part& part, Bytes size) {
  Transport::Buffers buffers;
  append_part(buffers, part, size);
  return buffers;
}

Transport::Buffers buffers_of(const Piece& piece) {
  Transport::Buffers buffers;
  append_piece(buffers, piece);
  return buffers;
}

// Consecutive records of one size.
struct RecordRun {
  std::uint64_t count = 0;
  Bytes size = 0;
};

Bytes total_bytes(std::span<const RecordRun> runs) {
  Bytes bytes = 0;
  for (const RecordRun& run : runs) bytes += run.count * run.size;
  return bytes;
}

// Stands for the id of an inherited value that is not read.
constexpr ValueId kNoHeir = UINT32_MAX - 1;

// A blocked value of a checkpoint. Within an operation, it may have only the blocks that are done,
// or only the others.
struct Blocked {
  ValueId id = 0;
  Value shape;
  std::optional<DoneBlocks> done;
  bool has_the_done = false;

  std::uint64_t blocks_in(BlockRange range) const {
    if (!done) return range.size();
    return has_the_done ? done->count_in(range) : range.size() - done->count_in(range);
  }
  bool has(std::uint64_t block) const { return blocks_in({block, block + 1}) > 0; }
  // Of a member's pieces.
  bool has(const Share& share, std::uint64_t piece) const {
    return !done || has(share.blocks.begin + piece / share.pieces_per_block);
  }
  std::uint64_t pieces_in(const Share& share) const {
    return blocks_in(share.blocks) * share.pieces_per_block;
  }
};

// Which records a checkpoint has. A record's checksum covers its identity as well as its bytes, so
// that one from another place or another moment is detected like any other damage.
class Contents {
 public:
  Contents(const CaptureScope& scope, const Position& position,
           const Inheritance* inherited = nullptr)
      : program_(scope.context.program), element_(scope.context.values.element()) {
    const SliceRange range = position.invariant() ? SliceRange{} : scope.task.slices;
    const bool mirrored = inherited ? inherited->mirrored : program_.is_mirrored();
    seed_ = checksum(
        bytes_of(encode(CaptureIdentity{mirrored ? kMirroredCaptureFormat : kCaptureFormat,
                                        inherited ? inherited->taken_at : position, range,
                                        scope.task.run, scope.context.plan.leaf_identity})));
    inherited ? add_inherited(scope, position, *inherited) : add_live(scope, position);
    if (position.slice) sum_chunks = scope.sum_layout.chunks_begun(range, *position.slice);
    head.push_back({sum_chunks.size(), record_bytes(scope.sum_layout.chunk_bytes())});
  }

  RecordIdentity identity(std::uint64_t value, std::uint64_t number) const {
    const auto stored = stored_as_.find(value);
    return {seed_, stored == stored_as_.end() ? value : stored->second, number};
  }

  Checksum record_checksum(std::uint64_t value, std::uint64_t number,
                           const Transport::Buffers& buffers) const {
    ChecksumStream stream = identity(value, number).begin_checksum();
    for (std::span<std::byte> buffer : buffers) stream.add(buffer);
    return stream.finish();
  }

  Bytes replicated_bytes(ValueId value) const {
    return volume(program_.values[value].modes) * size_of(element_);
  }

  // The records of a capture, up to its share of the first so many blocked values.
  std::vector<RecordRun> records(Rank rank, const BlockMap& block_map, std::size_t shares) const {
    std::vector<RecordRun> runs;
    if (rank == 0) runs = head;
    for (const Blocked& value : std::span(blocked).first(shares)) {
      const Share share = share_shape(value.shape, element_, rank, block_map);
      runs.push_back({value.pieces_in(share), record_bytes(share.piece_bytes)});
    }
    return runs;
  }

  std::uint64_t own_pieces(Values& values) const {
    std::uint64_t pieces = 0;
    for (const Blocked& value : blocked) pieces += value.pieces_in(values.share(value.id));
    return pieces;
  }

  std::vector<Blocked> blocked;
  std::vector<ValueId> replicated;
  BlockRange sum_chunks;
  std::vector<RecordRun> head;  // Of those two, with which the capture of rank 0 begins.

 private:
  void add_live(const CaptureScope& scope, const Position& position) {
    std::vector<ValueId> used_up;
    if (position.within.begun()) {
      add_unfinished_results(position);
      used_up = inputs_used_up(scope.context, position.operation);
    }
    for (ValueId value : scope.context.values.live_before(position.operation)) {
      const Value& shape = program_.values[value];
      if (shape.keeping != Keeping::kSaved) continue;
      if (shape.blocked()) {
        blocked.push_back({value, shape});
        if (std::ranges::count(used_up, value) > 0) blocked.back().done.emplace(position.within);
      } else {
        replicated.push_back(value);
      }
    }
    for (ValueId value : replicated) head.push_back({1, record_bytes(replicated_bytes(value))});
  }

  // Its heirs must be all that is live, and be cut alike.
  void add_inherited(const CaptureScope& scope, const Position& position,
                     const Inheritance& inherited) {
    std::vector<ValueId> missing = scope.context.values.live_before(position.operation);
    for (const auto& [id, stored, heir] : inherited.values) {
      if (heir && std::erase(missing, *heir) == 0)
        throw CheckpointDamaged("an inherited checkpoint has a value that is not live");
      if (heir) stored_as_[*heir] = id;
      const Value& shape = heir ? program_.values[*heir] : stored;
      if (shape.blocked()) {
        blocked.push_back({heir.value_or(kNoHeir), shape});
      } else {
        replicated.push_back(heir.value_or(kNoHeir));
        head.push_back({1, record_bytes(volume(shape.modes) * size_of(element_))});
      }
    }
    if (!missing.empty()) throw CheckpointDamaged("an inherited checkpoint lacks a value");
  }

  // They come first, since a Multiply waits for its result to be spilled or sent.
  void add_unfinished_results(const Position& position) {
    const auto& action = program_.operations[position.operation].action;
    if (const auto* multiply = std::get_if<Multiply>(&action)) {
      blocked.push_back({multiply->result, program_.values[multiply->result]});
    } else if (const auto* gradient = std::get_if<Gradient>(&action)) {
      replicated = gradient->operand_adjoints;
      if (const std::optional<ValueId> id = gradient->input_adjoint) {
        blocked.push_back({*id, program_.values[*id], DoneBlocks(position.within), true});
      }
    } else {
      blocked.push_back({kHeldOutput, held_output(program_, std::get<Phase>(action)),
                         DoneBlocks(position.within), true});
    }
  }

  const Program& program_;
  ElementType element_;
  Checksum seed_;
  std::map<std::uint64_t, ValueId> stored_as_;
};

// Replicated values and the sum are changed in place, so they cannot be pinned.
void write_head(const CaptureScope& scope, const Contents& contents, CaptureImage& image) {
  const auto write = [&](std::uint64_t value, std::uint64_t number, Part part, Bytes size) {
    const Transport::Buffers buffers = buffers_of(part, size);
    image.write(buffers, contents.record_checksum(value, number, buffers));
  };
  for (ValueId value : contents.replicated) {
    write(value, 0, scope.context.values.replicated(value), contents.replicated_bytes(value));
  }
  for (auto chunk = contents.sum_chunks.begin; chunk < contents.sum_chunks.end; ++chunk) {
    write(kSumRecord, chunk, scope.sum->read(chunk), scope.sum_layout.chunk_bytes());
  }
  if (scope.sum) scope.sum->confirm_reads(scope.sum->fingerprint());
}

// These are taken before the gang goes on. So if anything did change a pinned piece, the save would
// fail.
std::vector<Checksum> checksums_of(Context& context, const Contents& contents,
                                   const Blocked& value) {
  Share& share = context.values.share(value.id);
  std::vector<Checksum> checksums(share.pieces.size());
  context.workers.for_each(share.blocks.size(), [&](std::uint64_t block) {
    if (!value.has(share.blocks.begin + block)) return;
    const std::uint64_t first = share.blocks.begin * share.pieces_per_block;
    for (auto i = block * share.pieces_per_block; i < (block + 1) * share.pieces_per_block; ++i) {
      checksums[i] = contents.record_checksum(value.id, first + i, buffers_of(share.pieces[i]));
    }
  });
  return checksums;
}

// Reads consecutive records from stretches of the captures. For one thread.
class RecordReader {
 public:
  // It reads through `room` if that is any larger than a buffer of its own.
  RecordReader(const Contents& contents, Checkpoint::Reader read, std::span<std::byte> room)
      : contents_(contents), read_(std::move(read)), room_(room) {}

  void seek(Rank rank, Bytes offset, Bytes length) {
    rank_ = rank;
    next_ = offset;
    end_ = offset + length;
    unread_ = {};
  }

  void read(std::uint64_t value, std::uint64_t number, const Transport::Buffers& buffers) {
    for (std::span<std::byte> buffer : buffers) fill(buffer);
    Checksum stored = 0;
    fill(bytes_at(stored));
    if (stored != contents_.record_checksum(value, number, buffers)) {
      throw CheckpointDamaged("the capture of rank {} fails a checksum before byte {}", rank_,
                              next_);
    }
  }

 private:
  void fill(std::span<std::byte> into) {
    while (!into.empty()) {
      if (unread_.empty()) {
        const Bytes most = std::max<Bytes>(room_.size(), kCaptureBufferBytes);
        if (into.size() >= most) return fetch(into);
        HARROW_CHECK(next_ < end_);
        const Bytes size = std::min(most, end_ - next_);
        if (size > room_.size()) buffer_.resize(size);
        unread_ = size > room_.size() ? std::span(buffer_) : room_.first(size);
        fetch(unread_);
      }
      const std::size_t count = std::min(into.size(), unread_.size());
      std::copy_n(unread_.begin(), count, into.begin());
      unread_ = unread_.subspan(count);
      into = into.subspan(count);
    }
  }

  void fetch(std::span<std::byte> into) {
    hang_detection::in_portions(into.size(), [&](auto first, auto count) {
      read_(rank_, next_ + first, into.subspan(first, count));
      hang_detection::beat();
    });
    next_ += into.size();
  }

  const Contents& contents_;
  const Checkpoint::Reader read_;
  const std::span<std::byte> room_;
  Rank rank_ = 0;
  Bytes next_ = 0;
  Bytes end_ = 0;
  std::vector<std::byte> buffer_;
  std::span<std::byte> unread_;
};

// Each of several streams reads its own part of every share. Those lie in different sections, so
// they come from different holders.
class Restore {
 public:
  // Of the `wanted` values, and of the sum if the scope has one.
  Restore(const CaptureScope& scope, Checkpoint& checkpoint, const std::set<ValueId>& wanted)
      : scope_(scope),
        wanted_(wanted),
        context_(scope.context),
        checkpoint_(checkpoint),
        contents_(scope, checkpoint.position(), checkpoint.inheritance()),
        writers_(checkpoint.block_map()),
        streams_(std::max(kReadersPerStream * context_.bound.large_streams, 1u)) {}

  void run() {
    const Clock::time_point start = Clock::now();
    for (const Blocked& value : contents_.blocked) {
      if (!wanted_.contains(value.id)) continue;
      Share& share = context_.values.start_share(value.id, value.shape);
      for (std::size_t i = 0; i < share.pieces.size(); ++i) {
        if (!value.has(share, i)) continue;
        share.pieces[i].elements = context_.values.pool().allocate(share.piece_bytes);
      }
    }
    // The cores are idle while the links are busy, and the next step will want all of the pool.
    std::jthread supplier;
    if (context_.bound.large_streams > 0) {
      supplier = std::jthread([pages = context_.values.pool().whole()](std::stop_token stop) {
        supply_pages(pages, stop);
      });
    }
    Pool& pool = context_.values.pool();
    const Bytes free = std::min(pool.free_bytes(), streams_ * kRestoreReadBytes);
    Allocation spare = free > 0 ? pool.allocate(free) : Allocation();
    const std::span<std::byte> room = idle_room(spare);
    const Bytes each = std::min(room.size() / streams_, kRestoreReadBytes);
    Workers(streams_).for_each(streams_, [&](std::uint64_t stream) {
      try {
        run_stream(stream, room.subspan(stream * each, each));
      } catch (...) {
        failed_ = true;
        throw;
      }
    });
    context_.stats.checkpointing += Clock::now() - start;
  }

 private:
  // Nothing is computed meanwhile, so large reads need no memory beyond the member's bound.
  std::span<std::byte> idle_room(Allocation& spare) const {
    std::span<std::byte> largest = context_.values.workspace();
    if (spare.stretches().empty()) return largest;
    for (const std::span<std::byte> stretch : spare.writable()) {
      if (stretch.size() > largest.size()) largest = stretch;
    }
    return largest;
  }

  void run_stream(std::uint64_t stream, std::span<std::byte> room) {
    const bool reads_ahead = context_.bound.large_streams > 0 && room.size() < kLargeReadAhead;
    RecordReader reader(contents_, checkpoint_.open(reads_ahead ? kLargeReadAhead : 0), room);
    if (stream == 0) read_head(reader);
    for (std::size_t place = 0; place < contents_.blocked.size(); ++place) {
      if (wanted_.contains(contents_.blocked[place].id)) read_share(reader, place, stream);
    }
  }

  void read_head(RecordReader& reader) {
    const Bytes end =
        total_bytes(std::span(contents_.head).first(contents_.head.size() - !scope_.sum));
    reader.seek(0, 0, end);
    auto record = contents_.head.begin();
    for (Bytes offset = 0; ValueId value : contents_.replicated) {
      offset += record++->size;
      if (wanted_.contains(value)) {
        const Bytes size = contents_.replicated_bytes(value);
        reader.read(value, 0, buffers_of(context_.values.replicated(value), size));
      } else {
        reader.seek(0, offset, end - offset);
      }
    }
    if (!scope_.sum) return;
    std::vector<std::byte> elements(scope_.sum_layout.chunk_bytes());
    for (auto chunk = contents_.sum_chunks.begin; chunk < contents_.sum_chunks.end; ++chunk) {
      Part sum{elements.data()};
      reader.read(kSumRecord, chunk, buffers_of(sum, elements.size()));
      scope_.sum->restore(chunk, sum);
    }
  }

  // Pieces are numbered through the whole value.
  void read_share(RecordReader& reader, std::size_t place, std::uint64_t stream) {
    const Blocked& value = contents_.blocked[place];
    const std::uint64_t blocks = volume(value.shape.block_modes);
    Share& share = context_.values.share(value.id);
    const Bytes size = record_bytes(share.piece_bytes);
    const std::uint64_t first = share.blocks.begin * share.pieces_per_block;
    const std::uint64_t last = first + share.pieces.size() * (stream + 1) / streams_;

    for (auto piece = first + share.pieces.size() * stream / streams_; piece < last && !failed_;) {
      const Rank writer = writers_.owner(piece / share.pieces_per_block, blocks);
      const BlockRange written = writers_.owned(writer, blocks);
      const std::uint64_t end = std::min(written.end * share.pieces_per_block, last);
      const auto bytes_before = [&](std::uint64_t number) {
        const auto block = number / share.pieces_per_block,
                   within = number % share.pieces_per_block;
        return size * (value.blocks_in({written.begin, block}) * share.pieces_per_block +
                       (within > 0 && value.has(block) ? within : 0));
      };
      const Bytes start = total_bytes(contents_.records(writer, writers_, place));
      reader.seek(writer, start + bytes_before(piece), bytes_before(end) - bytes_before(piece));
      for (; piece < end && !failed_; ++piece) {
        if (!value.has(share, piece - first)) continue;
        Transport::Buffers room;
        append_room(room, share.pieces[piece - first]);
        reader.read(value.id, piece, room);
      }
    }
  }

  const CaptureScope& scope_;
  const std::set<ValueId>& wanted_;
  Context& context_;
  Checkpoint& checkpoint_;
  const Contents contents_;
  const BlockMap writers_;
  const unsigned streams_;
  std::atomic<bool> failed_ = false;
};

}  // namespace

// Each section ends with the first record that reaches its even share.
std::vector<Bytes> section_sizes(const CaptureScope& scope, const Position& position) {
  const Context& context = scope.context;
  const Contents contents(scope, position);
  const std::size_t shares = contents.blocked.size();
  const Bytes whole = total_bytes(contents.records(0, BlockMap(1), shares));
  std::vector<Bytes> sizes(context.supervisor.count_sections(whole));
  const std::vector<RecordRun> runs = contents.records(context.rank, context.block_map, shares);
  const Bytes even = divide_up(total_bytes(runs), sizes.size());
  Bytes offset = 0;
  for (const RecordRun& run : runs) {
    for (std::uint64_t i = 0; i < run.count; ++i, offset += run.size)
      sizes[offset / even] += run.size;
  }
  return sizes;
}

bool can_stay_in_memory(const CaptureScope& scope, const Position& position) {
  const std::uint64_t pieces = Contents(scope, position).own_pieces(scope.context.values);
  return scope.context.rank != 0 &&
         pieces <= std::max(scope.context.bound.pinned_pieces, kPinsWithoutSpilling);
}

std::unique_ptr<CaptureImage> take_capture(const CaptureScope& scope, const Position& position,
                                           std::vector<File> files) {
  Context& context = scope.context;
  const Contents contents(scope, position);
  std::uint64_t left = contents.own_pieces(context.values);
  const bool spills = context.supervisor.files_have_room();
  const std::uint64_t to_pin = spills ? std::min(left, context.bound.pinned_pieces) : left;

  auto image = std::make_unique<CaptureImage>(std::move(files), to_pin);
  if (context.rank == 0) write_head(scope, contents, *image);
  for (const Blocked& value : contents.blocked) {
    const std::vector<Checksum> checksums = checksums_of(context, contents, value);
    Share& share = context.values.share(value.id);
    std::vector<Piece>& pieces = share.pieces;
    const std::uint64_t first = share.blocks.begin * share.pieces_per_block;
    for (std::size_t i = 0; i < pieces.size(); ++i) {
      if (!value.has(share, i)) continue;
      if (left-- > to_pin) {
        image->write(buffers_of(pieces[i]), checksums[i]);
      } else {
        image->refer_to(pieces[i], contents.identity(value.id, first + i), checksums[i]);
      }
    }
  }
  const unsigned streams = std::max(context.bound.large_streams, 1u);
  image->start(context.values.pool(), spills ? divide_up(streams, kStreamsPerSpiller) : 0);
  return image;
}

Restorer::Restorer(const CaptureScope& scope, Checkpoint& checkpoint)
    : scope_(scope), checkpoint_(checkpoint) {
  const Contents contents(scope, checkpoint.position(), checkpoint.inheritance());
  for (const Blocked& value : contents.blocked) rest_.insert(value.id);
  rest_.insert(contents.replicated.begin(), contents.replicated.end());
  rest_.erase(kNoHeir);
}

void Restorer::restore(std::span<const ValueId> values) {
  std::set<ValueId> wanted;
  for (const ValueId value : values) wanted.insert(rest_.extract(value));
  const CaptureScope without_sum{scope_.context, scope_.task, scope_.sum_layout, nullptr};
  if (!wanted.empty()) Restore(without_sum, checkpoint_, wanted).run();
}

void Restorer::restore_rest() {
  Restore(scope_, checkpoint_, rest_).run();
}

}  // namespace harrow
