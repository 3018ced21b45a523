#include "store/capture_store.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/block_checksums.h"
#include "store/folders.h"
#include "store/paced_files.h"
#include "store/rebuilder.h"
#include "store/roll_call.h"
#include "store/shards/shard_maker.h"
#include "store/shards/shard_names.h"
#include "store/shards/shard_reader.h"
#include "store/transfer/routes.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"
#include "wire/call.h"
#include "wire/placement.h"

namespace harrow {
namespace {

using store::kParityShards;
static_assert(kParityShards == kSpareParts);

struct RemoveCheckpoint {
  static constexpr char kName[] = "remove-checkpoint";
  using Reply = Done;
  CheckpointId checkpoint;
};

struct RemoveWiderShards {
  static constexpr char kName[] = "remove-wider-shards";
  using Reply = Done;

  CheckpointId checkpoint;
  Rank rank = 0;
  std::size_t shards = 0;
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

struct ListCheckpoints {
  static constexpr char kName[] = "list-checkpoints";
  using Reply = std::vector<CheckpointId>;

  NodeId node;
};

// Of the live holders. One that is silent has no list.
using FilesByHolder = std::map<NodeId, std::optional<ListShards::Reply>>;

FilesByHolder list_shards(HttpClient& client, const CheckpointId& checkpoint,
                          const std::vector<CapturePlacement>& placements,
                          const std::vector<Peer>& live, std::stop_token stop) {
  std::set<NodeId> holders;
  for (const auto& [size, nodes] : placements) holders.insert(nodes.begin(), nodes.end());
  std::vector<NodeId> asked;
  std::vector<Address> addresses;
  for (const Peer& peer : live) {
    if (holders.erase(peer.id) == 0) continue;
    asked.push_back(peer.id);
    addresses.push_back(peer.address);
  }
  const auto question = [&](std::size_t i) { return ListShards{asked[i], checkpoint}; };
  auto answers = call_each(client, addresses, question, {store::kShardPatience, stop});
  FilesByHolder files;
  for (std::size_t i = 0; i < asked.size(); ++i) files[asked[i]] = std::move(answers[i].reply);
  return files;
}

// Puts, in place of each holder that lacks its shard, another node that has it. False if too few
// shards are found.
bool find_holders(const CheckpointId& checkpoint, Rank rank, const FilesByHolder& files,
                  std::vector<NodeId>& holders) {
  std::set<NodeId> found;
  for (std::size_t shard = 0; shard < holders.size(); ++shard) {
    const std::string name = store::shard_file_name({checkpoint, rank, shard, holders.size()});
    const auto has_it = [&](const NodeId& node) {
      return !found.contains(node) && files.contains(node) && files.at(node) &&
             std::ranges::count(*files.at(node), name) > 0;
    };
    if (!has_it(holders[shard])) {
      const auto other = std::ranges::find_if(files, has_it, &FilesByHolder::value_type::first);
      if (other == files.end()) continue;
      // No node may be named twice.
      std::ranges::replace(holders, other->first, NodeId(holders[shard]));
      holders[shard] = other->first;
    }
    found.insert(holders[shard]);
  }
  return found.size() + kParityShards >= holders.size();
}

void tell(HttpClient& client, const std::vector<Peer>& nodes, const auto& request) {
  std::set<Address> addresses;
  for (const Peer& node : nodes) addresses.insert(node.address);
  call_all(client, {addresses.begin(), addresses.end()}, request, {store::kCourtesyTimeout});
}

ShardState state_of(std::optional<bool> has_it) {
  if (!has_it) return ShardState::kSilent;
  return *has_it ? ShardState::kThere : ShardState::kLacking;
}

// Few racks or hosts take a narrower code, so that none gets more shards than may be lost.
std::size_t choose_shard_count(Bytes size, const std::vector<Peer>& candidates) {
  const std::size_t worthwhile = std::min(size / store::kLeastShardSize, store::kMostDataShards);
  const std::vector<Peer> places =
      PlacementLimit(candidates).places_beside({}, candidates, worthwhile + kParityShards);
  return std::max(places.size(), 1 + kParityShards);
}

// A request to a silent node can be hedged only if there is a spare node. Without one, a silent
// node would hold up every checkpoint until it timed out, so a roll call finds it beforehand.
void leave_out_silent(HttpClient& client, Bytes size, std::vector<Peer>& candidates,
                      std::stop_token stop) {
  if (candidates.size() >= choose_shard_count(size, candidates) + kParityShards) return;
  std::vector<Peer> present = call_roll(client, candidates, std::move(stop)).present;
  if (present.size() > kParityShards) candidates = std::move(present);
}

// The nodes that may take a further shard, beside those that stay on the nodes `kept`. None if
// there is no room for as many as are `wanted`.
std::vector<Peer> places_beside(const std::set<NodeId>& kept, const std::vector<Peer>& live,
                                std::size_t wanted) {
  std::vector<const Peer*> placed;
  for (const Peer& peer : live) {
    if (kept.contains(peer.id)) placed.push_back(&peer);
  }
  const PlacementLimit limit(live);
  std::vector<Peer> places = store::in_random_order(live);
  std::erase_if(places, [&](const Peer& place) {
    return limit.places_beside(placed, {&place, 1}, 1).empty();
  });
  // Those that also fit beside each other come first. The rest are for when one of them fails.
  const std::vector<Peer> first = limit.places_beside(placed, places, wanted);
  return first.size() < wanted ? std::vector<Peer>() : store::in_random_order(places, first);
}

// If a rack or a host has more of these holders than may be lost: the others. Otherwise none, and
// also if those are too few for any code.
std::vector<Peer> uncrowded_holders(const std::vector<NodeId>& holders,
                                    const std::vector<Peer>& candidates) {
  std::vector<Peer> places = candidates;
  std::erase_if(places,
                [&](const Peer& peer) { return std::ranges::count(holders, peer.id) == 0; });
  if (std::ranges::any_of(places, &Peer::draining)) return {};
  places = PlacementLimit(candidates).places_beside({}, places, places.size());
  if (places.size() == holders.size() || places.size() <= kParityShards) places.clear();
  return places;
}

std::vector<std::size_t> all_shards(const store::ShardCode& code) {
  std::vector<std::size_t> shards(code.shards());
  std::iota(shards.begin(), shards.end(), 0);
  return shards;
}

store::SpreadResult send_shards(HttpClient& client, const BodySource& capture,
                                const store::ShardCode& code,
                                const std::vector<std::size_t>& shards,
                                const std::vector<Peer>& candidates, std::size_t enough,
                                std::stop_token stop) {
  store::ShardMaker maker(capture, code);
  const auto request = [&](std::size_t part, const Peer& peer) {
    const std::size_t shard = shards[part];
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
                    {shards.size(), candidates, request, store::kShardPatience + syncing,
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
void keep(File& shard, const Path& path, const Disk& disk, store::DurableFolders& folders) {
  store::write_back_in_turns(disk, shard);
  folders.make(path.parent_path());
  if (std::filesystem::exists(path)) shard.sync();
  store::move_file(shard.path(), path);
  shard.sync();
  folders.sync(path.parent_path());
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
    : self_(std::move(self)),
      disk_(disk),
      client_(client),
      rebuilder_(std::make_unique<store::Rebuilder>(*this)) {
  add_routes(server);
}

CaptureStore::~CaptureStore() = default;

void CaptureStore::add_routes(HttpServer& server) {
  const auto path_named_by = [this](const HttpRequest& request) {
    const auto checkpoint = store::parse_checkpoint_name(request.parameter("checkpoint"));
    const std::string& shard = request.parameter("shard");
    if (!checkpoint || !store::is_safe_name(shard)) throw Refused("that is not a shard's name");
    return folder_of(*checkpoint) / shard;
  };
  const auto folders = std::make_shared<store::DurableFolders>(disk_.folder());
  server.route(store::upload_route(store::kShardRoute, self_.id, disk_, Disk::Need::kRecomputable),
               [=, this](const HttpRequest& request) {
                 const Path path = path_named_by(request);
                 const Bytes size = std::strtoull(request.parameter("size").c_str(), nullptr, 10);
                 const auto name = store::parse_shard_name(path);
                 if (!name || !is_intact(*request.upload, *name, size)) {
                   throw Corrupt("a shard of {} bytes arrived damaged", request.upload->size());
                 }
                 keep(*request.upload, path, disk_, *folders);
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
  serve<ListCheckpoints>(server, Lane::kDisk, [this](const ListCheckpoints& request) {
    store::check_addressee(request.node, self_.id);
    ListCheckpoints::Reply ids;
    for (const Path& folder : store::entries_of(disk_.folder() / "shards")) {
      if (const auto id = store::parse_checkpoint_name(folder.filename())) ids.push_back(*id);
    }
    return ids;
  });
  serve<store::RebuildCaptures>(server, Lane::kQuick,
                                [this](const store::RebuildCaptures& request) {
                                  store::check_addressee(request.node, self_.id);
                                  return rebuilder_->answer(request);
                                });
  serve<RemoveWiderShards>(server, Lane::kDisk, [this](const RemoveWiderShards& request) {
    for (const Path& file : store::entries_of(folder_of(request.checkpoint))) {
      const auto name = store::parse_shard_name(file);
      if (name && name->rank == request.rank && name->shards > request.shards) store::discard(file);
    }
    return Done{};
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
  if (const auto own = std::ranges::find(live, self_.id, &Peer::id);
      own != live.end() && own->draining) {
    std::erase_if(preferred, [&](const Peer& peer) { return peer.id == self_.id; });
  }
  return spread_capture(checkpoint, rank, capture, store::in_random_order({}, preferred), SIZE_MAX,
                        std::move(stop));
}

CapturePlacement CaptureStore::spread_capture(const CheckpointId& checkpoint, Rank rank,
                                              const BodySource& capture,
                                              std::vector<Peer> candidates, std::size_t most_shards,
                                              std::stop_token stop) {
  leave_out_silent(client_, capture.size, candidates, stop);
  // When too few of the nodes take a shard, those that do may still hold a narrower code.
  constexpr int kRounds = 3;
  for (int round = 1;; ++round) {
    const store::ShardCode code(
        checkpoint, rank, capture.size,
        std::min(choose_shard_count(capture.size, candidates), most_shards));
    const std::size_t enough =
        round == kRounds ? SIZE_MAX : std::max(1 + kParityShards, code.shards() - kParityShards);
    store::SpreadResult result =
        send_shards(client_, capture, code, all_shards(code), candidates, enough, stop);
    if (!result.holders.empty()) {
      CapturePlacement placement{code.capture_size(), std::move(result.holders)};
      // A node that stands in for a full or silent one may have crowded its rack or its host.
      const std::vector<Peer> apart = uncrowded_holders(placement.holders, candidates);
      if (apart.empty()) return placement;
      const store::ShardCode narrower(checkpoint, rank, capture.size, apart.size());
      result = send_shards(client_, capture, narrower, all_shards(narrower), apart, SIZE_MAX, stop);
      if (result.holders.empty()) return placement;
      std::erase_if(candidates, [&](const Peer& peer) {
        return std::ranges::count(placement.holders, peer.id) == 0;
      });
      placement.holders = std::move(result.holders);
      // In a repair, the manifest still names shards of the wider code.
      if (most_shards == SIZE_MAX) remove_wider(candidates, checkpoint, rank, placement);
      return placement;
    }
    std::erase_if(candidates, [&](const Peer& peer) { return result.failed.contains(peer.id); });
    if (candidates.size() <= kParityShards || round == kRounds) {
      throw Unavailable("cannot spread a capture of {} over {} nodes ({})",
                        format_bytes(code.capture_size()), code.shards(), result.last_error);
    }
  }
}

ShardStates CaptureStore::check_shards(const CheckpointId& checkpoint, Rank rank,
                                       const CapturePlacement& placement,
                                       const std::vector<Peer>& live, std::stop_token stop) {
  const store::ShardCode code(checkpoint, rank, placement.size, placement.holders.size());
  std::vector<Peer> holders;
  std::vector<ConfirmShard> questions;
  for (std::size_t shard = 0; shard < code.shards(); ++shard) {
    const auto holder = std::ranges::find(live, placement.holders[shard], &Peer::id);
    if (holder == live.end()) continue;
    holders.push_back(*holder);
    questions.push_back({holder->id, code.name(shard), placement.size});
  }
  const Seconds timeout = store::kShardPatience + store::disk_time(code.shard_size());
  const auto answers = ask_while_present(client_, holders, questions, {timeout, std::move(stop)});
  ShardStates states(code.shards(), ShardState::kNotLive);
  for (std::size_t i = 0; i < answers.size(); ++i) {
    states[questions[i].shard.shard] = state_of(answers[i].reply);
  }
  return states;
}

CaptureHealth CaptureStore::examine(const CheckpointId& checkpoint, Rank rank,
                                    const CapturePlacement& placement,
                                    const std::vector<Peer>& live, std::stop_token stop) {
  return health_of(check_shards(checkpoint, rank, placement, live, std::move(stop)));
}

std::vector<ShardStates> CaptureStore::look_for_shards(
    const CheckpointId& checkpoint, const std::vector<CapturePlacement>& placements,
    const std::vector<Peer>& live, std::stop_token stop) {
  const FilesByHolder files = list_shards(client_, checkpoint, placements, live, std::move(stop));
  std::vector<ShardStates> states;
  for (Rank rank = 0; rank < placements.size(); ++rank) {
    const std::vector<NodeId>& holders = placements[rank].holders;
    states.emplace_back(holders.size(), ShardState::kNotLive);
    for (std::size_t shard = 0; shard < holders.size(); ++shard) {
      const auto holder = files.find(holders[shard]);
      if (holder == files.end()) continue;
      const std::string name = store::shard_file_name({checkpoint, rank, shard, holders.size()});
      states[rank][shard] = holder->second ? state_of(std::ranges::count(*holder->second, name) > 0)
                                           : ShardState::kSilent;
    }
  }
  return states;
}

std::map<Rank, CapturePlacement> CaptureStore::search_for_shards(
    const CheckpointId& checkpoint, const std::vector<CapturePlacement>& placements,
    const std::vector<Rank>& ranks, const std::vector<Peer>& live, std::stop_token stop) {
  CapturePlacement anywhere;
  for (const Peer& peer : live) anywhere.holders.push_back(peer.id);
  const FilesByHolder files = list_shards(client_, checkpoint, {anywhere}, live, std::move(stop));
  std::map<Rank, CapturePlacement> found;
  for (const Rank rank : ranks) {
    // A repair may have narrowed the code.
    for (auto shards = placements[rank].holders.size();
         shards > kParityShards && !found.contains(rank); --shards) {
      CapturePlacement placement = placements[rank];
      placement.holders.resize(shards);
      if (find_holders(checkpoint, rank, files, placement.holders)) found[rank] = placement;
    }
  }
  return found;
}

std::optional<std::vector<CheckpointId>> CaptureStore::look_for_checkpoints(const Peer& node) {
  return call_all(client_, {node.address}, ListCheckpoints{node.id}, {store::kShardPatience})[0]
      .reply;
}

bool CaptureStore::within_reach(const CheckpointId& checkpoint,
                                const std::vector<CapturePlacement>& placements,
                                const std::vector<Peer>& live, std::stop_token stop) {
  return std::ranges::all_of(look_for_shards(checkpoint, placements, live, std::move(stop)),
                             [](const ShardStates& states) {
                               return is_readable(states) ||
                                      health_of(states) == CaptureHealth::kLost;
                             });
}

CapturePlacement CaptureStore::protect_again(const CheckpointId& checkpoint, Rank rank,
                                             const CapturePlacement& placement,
                                             const std::vector<Peer>& live, std::stop_token stop) {
  const BodySource capture = rebuild(checkpoint, rank, placement, live, stop);
  return spread_capture(checkpoint, rank, capture, store::in_random_order(live, {self_}),
                        placement.holders.size(), stop);
}

CapturePlacement CaptureStore::mend(const CheckpointId& checkpoint, Rank rank,
                                    const CapturePlacement& placement, const ShardStates& states,
                                    const std::vector<Peer>& live, std::stop_token stop) {
  std::set<NodeId> kept, holding;
  std::vector<std::size_t> wanted;
  for (std::size_t shard = 0; shard < states.size(); ++shard) {
    if (states[shard] == ShardState::kThere) holding.insert(placement.holders[shard]);
    const auto holder = std::ranges::find(live, placement.holders[shard], &Peer::id);
    if (states[shard] == ShardState::kThere && holder != live.end() && !holder->draining) {
      kept.insert(holder->id);
    } else {
      wanted.push_back(shard);
    }
  }
  const BodySource capture = rebuild(checkpoint, rank, placement, live, stop);
  const std::vector<Peer> places = places_beside(kept, live, wanted.size());
  if (!wanted.empty() && places.size() >= wanted.size()) {
    const store::ShardCode code(checkpoint, rank, placement.size, states.size());
    const auto holders =
        send_shards(client_, capture, code, wanted, places, SIZE_MAX, stop).holders;
    CapturePlacement mended = placement;
    for (std::size_t i = 0; i < holders.size(); ++i) mended.holders[wanted[i]] = holders[i];
    if (!holders.empty()) return mended;
  }
  const auto listed = std::ranges::find(live, self_.id, &Peer::id);
  std::vector<Peer> candidates =
      store::in_random_order(live, {listed == live.end() ? self_ : *listed});
  std::erase_if(candidates,
                [&](const Peer& peer) { return peer.draining && !holding.contains(peer.id); });
  std::vector<Peer> staying = candidates;
  if (std::erase_if(staying, std::mem_fn(&Peer::draining)) > 0) {
    try {
      if (staying.size() <= kParityShards) throw Unavailable("too few nodes stay");
      return spread_capture(checkpoint, rank, capture, staying, placement.holders.size(), stop);
    } catch (const Unavailable&) {
      if (health_of(states) == CaptureHealth::kWhole || stop.stop_requested()) throw;
    }
  }
  return spread_capture(checkpoint, rank, capture, std::move(candidates), placement.holders.size(),
                        stop);
}

BodySource CaptureStore::rebuild(const CheckpointId& checkpoint, Rank rank,
                                 const CapturePlacement& placement, const std::vector<Peer>& live,
                                 std::stop_token stop) {
  std::vector<CapturePlacement> placements(rank + 1);
  placements[rank] = placement;
  const std::shared_ptr<CaptureReader> reader = open(checkpoint, placements, live, stop);
  std::shared_ptr<File> file;
  try {
    file = std::make_shared<File>(disk_.create_scratch(placement.size, Disk::Need::kRecomputable));
  } catch (const Unavailable&) {
    // This needs no room, but fetches each stripe again for each shard.
    return {placement.size, [=](auto offset, auto into) { reader->read(rank, offset, into); }};
  }
  const auto discarder = std::make_shared<store::Discarder>(file->path());
  const auto written = std::make_shared<BlockChecksums>(copy_capture(*reader, rank, *file));
  // No wrong byte may be sent, since the new shards may replace good ones of the same name.
  return {placement.size,
          [file, discarder, written, mark = written->mark()](auto offset, auto into) {
            written->read(*file, mark, offset, into);
          }};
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

void CaptureStore::remove_wider(const std::vector<Peer>& nodes, const CheckpointId& checkpoint,
                                Rank rank, const CapturePlacement& committed) {
  tell(client_, nodes, RemoveWiderShards{checkpoint, rank, committed.holders.size()});
}

void CaptureStore::remove_from(const std::vector<Peer>& holders, const CheckpointId& checkpoint) {
  tell(client_, holders, RemoveCheckpoint{checkpoint});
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
