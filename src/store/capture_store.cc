#include "store/capture_store.h"

#include <algorithm>
#include <cstring>

#include "base/block_checksums.h"
#include "store/folders.h"
#include "store/roll_call.h"
#include "store/shards/shard_maker.h"
#include "store/shards/shard_names.h"
#include "store/shards/shard_reader.h"
#include "store/transfer/routes.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"
#include "wire/call.h"

namespace harrow {
namespace {

using store::kParityShards;

struct RemoveCheckpoint {
  static constexpr char kName[] = "remove-checkpoint";
  using Reply = Done;
  CheckpointId checkpoint;
};

struct ConfirmShard {
  static constexpr char kName[] = "confirm-shard";
  using Reply = bool;  // Whether the node holds it, intact.

  NodeId node;
  store::ShardName shard;
  Bytes capture_size = 0;
};

struct ListShards {
  static constexpr char kName[] = "list-shards";
  using Reply = std::vector<std::string>;  // The names of their files.

  NodeId node;
  CheckpointId checkpoint;
};

// Where there are several hosts, none gets more shards than may be lost, if that leaves three.
std::size_t choose_shard_count(Bytes size, const std::vector<Peer>& candidates) {
  std::map<std::string_view, std::size_t> nodes_by_host;
  for (const Peer& peer : candidates) {
    if (!peer.draining) ++nodes_by_host[peer.host];
  }
  std::size_t places = 0;
  for (const auto& [host, nodes] : nodes_by_host) {
    places += nodes_by_host.size() == 1 ? nodes : std::min(nodes, kParityShards);
  }
  const std::size_t worthwhile = std::min(size / store::kLeastShardSize, store::kMostDataShards);
  return std::max(std::min(worthwhile + kParityShards, places), 1 + kParityShards);
}

// A request to a silent node can be hedged only if there is a spare node. Without one, a silent
// node would hold up every checkpoint until it timed out, so a roll call finds it beforehand.
void leave_out_silent(HttpClient& client, Bytes size, std::vector<Peer>& candidates,
                      std::stop_token stop) {
  if (candidates.size() >= choose_shard_count(size, candidates) + kParityShards) return;
  std::vector<Peer> present = call_roll(client, candidates, std::move(stop)).present;
  if (present.size() > kParityShards) candidates = std::move(present);
}

store::SpreadResult send_shards(HttpClient& client, const BodySource& capture,
                                const store::ShardCode& code, const std::vector<Peer>& candidates,
                                std::size_t enough, std::stop_token stop) {
  store::ShardMaker maker(capture, code);
  const auto request = [&](std::size_t shard, const Peer& peer) {
    maker.check();
    return HttpCall{
        .to = peer.address,
        .method = "PUT",
        .target = fmt::format("{}?size={}", store::shard_target(peer.id, code.name(shard)),
                              code.capture_size()),
        .source = maker.source(shard)};
  };
  const Seconds syncing = store::disk_time(code.shard_size());
  store::SpreadResult result =
      store::spread(client,
                    {code.shards(), candidates, request, store::kShardPatience + syncing,
                     store::kGiveUpAfter + syncing, enough},
                    std::move(stop));
  maker.check();
  return result;
}

bool is_intact(const File& file, const store::ShardName& name, Bytes capture_size) {
  const store::ShardCode code(name.checkpoint, name.rank, capture_size, name.shards);
  if (file.size() != code.shard_size()) return false;
  std::vector<std::byte> record(code.record_size());
  for (std::uint64_t stripe = 0; stripe < code.stripes(); ++stripe) {
    file.read(stripe * record.size(), record);
    const Checksum due =
        code.checksum_of(name.shard, stripe, std::span(record).first(code.cell_size()));
    if (std::memcmp(&record[code.cell_size()], &due, sizeof due) != 0) return false;
  }
  return true;
}

// Renaming first lets one commit of the file system's journal serve all the syncs. A torn shard
// under its final name is harmless, since readers check every cell, unless it replaces a good one.
void keep(File& shard, const Path& path, const Disk& disk) {
  store::make_folder(path.parent_path());
  if (std::filesystem::exists(path)) shard.sync();
  store::move_file(shard.path(), path);
  shard.sync();
  store::sync_way_to(path, disk.folder());
}

// Fills `file`, and returns the checksums of what it wrote.
BlockChecksums copy_capture(CaptureReader& reader, Rank rank, File& file) {
  const Bytes size = file.size();
  std::vector<std::byte> buffer(store::kCopyBuffer);
  BlockChecksums written(size);
  for (Bytes offset = 0; offset < size; offset += buffer.size()) {
    const auto chunk = std::span(buffer).first(std::min(buffer.size(), size - offset));
    reader.read(rank, offset, chunk);
    written.add(chunk);
    file.write(offset, chunk);
  }
  return written;
}

}  // namespace

CaptureStore::CaptureStore(Peer self, Disk& disk, HttpServer& server, HttpClient& client)
    : self_(std::move(self)), disk_(disk), client_(client) {
  add_routes(server);
}

void CaptureStore::add_routes(HttpServer& server) {
  const auto path_named_by = [this](const HttpRequest& request) {
    const auto checkpoint = store::parse_checkpoint_name(request.parameter("checkpoint"));
    const std::string& shard = request.parameter("shard");
    if (!checkpoint || !store::is_safe_name(shard)) throw Refused("that is not a shard's name");
    return folder_of(*checkpoint) / shard;
  };
  server.route(store::upload_route(store::kShardRoute, self_.id, disk_, Disk::Need::kRecomputable),
               [=, this](const HttpRequest& request) {
                 const Path path = path_named_by(request);
                 const Bytes size = std::strtoull(request.parameter("size").c_str(), nullptr, 10);
                 const auto name = store::parse_shard_name(path);
                 if (!name || !is_intact(*request.upload, *name, size)) {
                   throw Corrupt("a shard of {} bytes arrived damaged", request.upload->size());
                 }
                 keep(*request.upload, path, disk_);
                 return HttpResponse{};
               });
  server.route({"GET", store::kShardRoute}, [=](const HttpRequest& request) {
    return HttpResponse::from_file(path_named_by(request));
  });
  serve<ConfirmShard>(server, Lane::kDisk, [this](const ConfirmShard& request) {
    store::check_addressee(request.node, self_.id);
    const Path path = folder_of(request.shard.checkpoint) / store::shard_file_name(request.shard);
    if (!std::filesystem::exists(path)) return false;
    const File shard = File::open(path);
    forget_cached(shard);
    return is_intact(shard, request.shard, request.capture_size);
  });
  serve<ListShards>(server, Lane::kDisk, [this](const ListShards& request) {
    store::check_addressee(request.node, self_.id);
    ListShards::Reply names;
    for (const Path& file : store::entries_of(folder_of(request.checkpoint))) {
      names.push_back(file.filename());
    }
    return names;
  });
  serve<RemoveCheckpoint>(server, Lane::kDisk, [this](const RemoveCheckpoint& request) {
    remove(request.checkpoint);
    return Done{};
  });
}

CapturePlacement CaptureStore::protect(const CheckpointId& checkpoint, Rank rank, const Path& file,
                                       const std::vector<Peer>& live, std::stop_token stop,
                                       const WritersCheck& check) {
  const store::Discarder discarder(file);
  CapturePlacement placement =
      protect(checkpoint, rank, BodySource::from_file(file), store::in_random_order(live), stop);
  if (check) check(File::open(file));
  return placement;
}

CapturePlacement CaptureStore::protect(const CheckpointId& checkpoint, Rank rank,
                                       const BodySource& capture, const std::vector<Peer>& live,
                                       std::stop_token stop) {
  std::vector<Peer> preferred{self_};
  preferred.insert(preferred.end(), live.begin(), live.end());
  std::vector<Peer> candidates = store::in_random_order({}, preferred);
  leave_out_silent(client_, capture.size, candidates, stop);
  // When too few of the nodes take a shard, those that do may still hold a narrower code.
  constexpr int kRounds = 3;
  for (int round = 1;; ++round) {
    const store::ShardCode code(checkpoint, rank, capture.size,
                                choose_shard_count(capture.size, candidates));
    const std::size_t enough =
        round == kRounds ? SIZE_MAX : std::max(1 + kParityShards, code.shards() - kParityShards);
    store::SpreadResult result = send_shards(client_, capture, code, candidates, enough, stop);
    if (!result.holders.empty()) return {code.capture_size(), std::move(result.holders)};
    std::erase_if(candidates, [&](const Peer& peer) { return result.failed.contains(peer.id); });
    if (candidates.size() <= kParityShards || round == kRounds) {
      throw Unavailable("cannot spread a capture of {} over {} nodes ({})",
                        format_bytes(code.capture_size()), code.shards(), result.last_error);
    }
  }
}

CaptureHealth CaptureStore::examine(const CheckpointId& checkpoint, Rank rank,
                                    const CapturePlacement& placement,
                                    const std::vector<Peer>& live, std::stop_token stop) {
  const store::ShardCode code(checkpoint, rank, placement.size, placement.holders.size());
  std::vector<Address> addresses;
  std::vector<ConfirmShard> questions;
  for (std::size_t shard = 0; shard < code.shards(); ++shard) {
    const auto holder = std::ranges::find(live, placement.holders[shard], &Peer::id);
    if (holder == live.end()) continue;
    addresses.push_back(holder->address);
    questions.push_back({holder->id, code.name(shard), placement.size});
  }
  if (questions.size() < code.data_shards()) return CaptureHealth::kOutOfReach;
  const Seconds timeout = store::kShardPatience + store::disk_time(code.shard_size());
  const auto question = [&](std::size_t i) { return questions[i]; };
  std::size_t good = 0, silent = 0;
  for (const auto& answer : call_each(client_, addresses, question, {timeout, std::move(stop)})) {
    good += answer.reply.value_or(false);
    silent += !answer.reply;
  }
  if (good == code.shards()) return CaptureHealth::kWhole;
  if (good + silent >= code.data_shards()) return CaptureHealth::kWorn;
  const std::size_t lacking = questions.size() - good - silent;
  return lacking > kParityShards ? CaptureHealth::kLost : CaptureHealth::kOutOfReach;
}

bool CaptureStore::within_reach(const CheckpointId& checkpoint,
                                const std::vector<CapturePlacement>& placements,
                                const std::vector<Peer>& live, std::stop_token stop) {
  std::vector<Address> addresses;
  for (const Peer& holder : live) addresses.push_back(holder.address);
  const auto question = [&](std::size_t i) { return ListShards{live[i].id, checkpoint}; };
  const auto answers = call_each(client_, addresses, question, {store::kShardPatience, stop});
  std::map<NodeId, std::set<std::string>> files;
  for (std::size_t i = 0; i < live.size(); ++i) {
    if (const auto& names = answers[i].reply) files[live[i].id] = {names->begin(), names->end()};
  }
  for (Rank rank = 0; rank < placements.size(); ++rank) {
    const std::vector<NodeId>& holders = placements[rank].holders;
    std::size_t silent = 0, lacking = 0;
    for (std::size_t shard = 0; shard < holders.size(); ++shard) {
      const auto holder = files.find(holders[shard]);
      const std::string name = store::shard_file_name({checkpoint, rank, shard, holders.size()});
      silent += holder == files.end();
      lacking += holder != files.end() && !holder->second.contains(name);
    }
    if (silent + lacking > kParityShards && lacking <= kParityShards) return false;
  }
  return true;
}

CapturePlacement CaptureStore::protect_again(const CheckpointId& checkpoint, Rank rank,
                                             const CapturePlacement& placement,
                                             const std::vector<Peer>& live, std::stop_token stop) {
  std::vector<CapturePlacement> placements(rank + 1);
  placements[rank] = placement;
  const std::unique_ptr<CaptureReader> reader = open(checkpoint, placements, live, stop);
  std::optional<File> file;
  try {
    file = disk_.create_scratch(placement.size, Disk::Need::kRecomputable);
  } catch (const Unavailable&) {
    // This needs no room, but fetches each stripe again for each shard.
    const BodySource from_holders{placement.size, [&](Bytes offset, std::span<std::byte> into) {
                                    reader->read(rank, offset, into);
                                  }};
    return protect(checkpoint, rank, from_holders, store::in_random_order(live), stop);
  }
  const store::Discarder discarder(file->path());
  const BlockChecksums written = copy_capture(*reader, rank, *file);
  // No wrong byte may be sent, since the new shards may replace good ones of the same name.
  const BodySource from_file{placement.size, [&, mark = written.mark()](auto offset, auto into) {
                               written.read(*file, mark, offset, into);
                             }};
  return protect(checkpoint, rank, from_file, store::in_random_order(live), stop);
}

std::unique_ptr<CaptureReader> CaptureStore::open(const CheckpointId& checkpoint,
                                                  std::vector<CapturePlacement> placements,
                                                  const std::vector<Peer>& live,
                                                  std::stop_token stop, Bytes read_ahead) {
  std::vector<Peer> reachable{self_};
  reachable.insert(reachable.end(), live.begin(), live.end());
  return std::make_unique<store::ShardReader>(client_, checkpoint, std::move(placements), reachable,
                                              std::max(read_ahead, store::kReadWindow),
                                              std::move(stop));
}

void CaptureStore::remove_from(const std::vector<Peer>& holders, const CheckpointId& checkpoint) {
  std::set<Address> addresses;
  for (const Peer& holder : holders) addresses.insert(holder.address);
  call_all(client_, {addresses.begin(), addresses.end()}, RemoveCheckpoint{checkpoint},
           {store::kCourtesyTimeout});
}

std::vector<LocalCheckpoint> CaptureStore::list() const {
  std::vector<LocalCheckpoint> checkpoints;
  for (const Path& folder : store::entries_of(disk_.folder() / "shards")) {
    if (const auto id = store::parse_checkpoint_name(folder.filename())) {
      checkpoints.push_back({*id, store::size_of(folder), store::age_of(folder)});
    }
  }
  return checkpoints;
}

void CaptureStore::remove(const CheckpointId& checkpoint) {
  store::discard(folder_of(checkpoint));
}

Path CaptureStore::folder_of(const CheckpointId& checkpoint) const {
  return disk_.folder() / "shards" / store::checkpoint_name(checkpoint);
}

Bytes shard_bytes(Bytes capture_size) {
  const Bytes data =
      std::clamp<Bytes>(capture_size / store::kLeastShardSize, 1, store::kMostDataShards);
  return divide_up(capture_size, data) * (data + kParityShards);
}

Bytes checkpoint_disk_need(Bytes capture_size) {
  return capture_size + 2 * shard_bytes(capture_size);
}

// Only captures of a few hundred kilobytes have a narrower code than this one.
Bytes largest_capture(Bytes disk) {
  constexpr Bytes kSample = store::kMostDataShards * store::kLeastShardSize;
  return disk / checkpoint_disk_need(kSample) * kSample;
}

bool restorable(const std::vector<CapturePlacement>& placements, const std::vector<Peer>& live) {
  std::set<NodeId> ids;
  for (const Peer& peer : live) ids.insert(peer.id);
  const auto lost = [&](const NodeId& holder) { return !ids.contains(holder); };
  return std::ranges::all_of(placements, [&](const CapturePlacement& placement) {
    return std::ranges::count_if(placement.holders, lost) <= std::ptrdiff_t{kParityShards};
  });
}

}  // namespace harrow
