#include "store/blob_store.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/file_chunks.h"
#include "store/folders.h"
#include "store/paced_files.h"
#include "store/roll_call.h"
#include "store/scrubber.h"
#include "store/spare_room.h"
#include "store/transfer/blob_download.h"
#include "store/transfer/off_voters.h"
#include "store/transfer/routes.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"
#include "wire/call.h"

namespace harrow {
namespace {

// Repeats the job's id, which the digest does not cover: a copy filed under another is of no use.
constexpr char kJobHeader[] = "harrow-job";
// "result", or "other".
constexpr char kKindHeader[] = "harrow-kind";
// With any value, on a file that has found no room off the voters within the budgets.
constexpr char kBeyondBudgetHeader[] = "harrow-beyond-budget";
// A smaller file of the archive needs no such header. That of most jobs is.
constexpr Bytes kUnbudgetedBytes = 16 * KiB;

struct LookForCopies {
  static constexpr char kName[] = "look-for-copies";
  // Those for which the node has no good copy, each with whether it has a damaged one.
  using Reply = std::vector<std::pair<Blob, bool>>;

  NodeId node;
  std::vector<std::pair<Blob, bool>> blobs;  // Each with whether its scrub is due.
};

// Has the effect of an upload on a node that has a good copy already, and fails on any other.
struct KeepCopy {
  static constexpr char kName[] = "keep-copy";
  using Reply = Done;

  NodeId node;
  Blob blob;
  bool is_result = false;
};

struct JobsWereAccepted {
  static constexpr char kName[] = "jobs-were-accepted";
  using Reply = Done;

  std::set<JobId> jobs;
};

std::optional<Digest> digest_if_readable(const File& file) {
  try {
    return digest_of(file);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
    return std::nullopt;
  }
}

Blob blob_named_by(const HttpRequest& request) {
  return {JobId{store::checked_name({request.parameter("job")})},
          Digest::from_hex(request.parameter("digest")), request.content_length.value_or(0)};
}

// Without its body.
HttpCall upload_to(const Peer& peer, const Blob& blob, bool beyond_budget) {
  HttpCall call{.to = peer.address,
                .method = "PUT",
                .target = store::blob_target(peer.id, blob),
                .headers = {{kJobHeader, blob.job.value}}};
  if (beyond_budget) call.headers.emplace(kBeyondBudgetHeader, "yes");
  return call;
}

bool has_node(const std::vector<Peer>& peers, const NodeId& id) {
  return std::ranges::find(peers, id, &Peer::id) != peers.end();
}

std::vector<Peer> live_holders(const StoredBlob& stored, const std::vector<Peer>& live) {
  std::vector<Peer> holders;
  for (const NodeId& id : stored.holders) {
    const auto peer = std::ranges::find(live, id, &Peer::id);
    if (peer != live.end()) holders.push_back(*peer);
  }
  return holders;
}

}  // namespace

BlobStore::BlobStore(Peer self, Disk& disk, HttpServer& server, HttpClient& client,
                     std::function<std::vector<Address>()> voters,
                     std::function<bool()> voters_are_pledged)
    : self_(std::move(self)),
      disk_(disk),
      client_(client),
      voters_(std::move(voters)),
      voters_are_pledged_(std::move(voters_are_pledged)),
      downloads_(std::make_shared<store::Downloads>()),
      scrubber_(std::make_unique<store::Scrubber>(std::bind_front(&BlobStore::scrub, this))) {
  add_routes(server);
}

BlobStore::~BlobStore() = default;

std::vector<Peer> BlobStore::with_votes(std::vector<Peer> peers) const {
  const std::vector<Address> voters = voters_ ? voters_() : std::vector<Address>();
  for (Peer& peer : peers) peer.voter |= std::ranges::count(voters, peer.address) > 0;
  return peers;
}

bool BlobStore::is_alone_off_voters(const std::vector<Peer>& holders) const {
  return !with_votes({self_}).front().voter &&
         std::ranges::all_of(with_votes(holders), &Peer::voter);
}

// Chooses three holders, from `confirmed` if their places allow, and sends the others `copy_to`.
// Each may be silent for `usually`, and at most for `at_most`, besides the time to answer at all.
std::vector<NodeId> BlobStore::make_copies(const Blob& blob, BlobKind kind, const CopyTo& copy_to,
                                           Seconds usually, Seconds at_most,
                                           const std::vector<Peer>& confirmed,
                                           const std::vector<Peer>& live, std::stop_token stop,
                                           const std::function<std::vector<Peer>()>& all_live) {
  const auto request = [&](std::size_t, const Peer& peer) -> std::optional<HttpCall> {
    if (has_node(confirmed, peer.id)) return std::nullopt;
    return copy_to(peer, false);
  };
  store::SpreadTask task{kBlobCopies, with_votes(store::in_random_order(live, confirmed)), request,
                         store::kBlobPatience + usually, store::kGiveUpAfter + at_most};
  task.is_in_archive = is_in_archive(blob.job);
  // What fills its disk may be the copy that an earlier attempt has left.
  task.after_refusal = [&](const Peer& peer) {
    return make_call(peer.address, KeepCopy{peer.id, blob, kind == BlobKind::kResult},
                     store::kLongestTransfer);
  };
  if (all_live) task.all_candidates = [&] { return with_votes(all_live()); };
  store::SpreadResult result = store::spread(client_, task, stop);
  if (result.holders.empty()) {
    throw Unavailable("cannot store {} on {} nodes: {} of {} failed ({})", format_bytes(blob.size),
                      kBlobCopies, result.failed.size(), result.candidates.size(),
                      result.last_error);
  }
  if (kind == BlobKind::kRecomputable) return std::move(result.holders);
  const auto beyond_budget = [&](const Peer& peer) { return copy_to(peer, true); };
  return store::with_one_off_voters(client_, task, result, beyond_budget, voters_are_pledged_,
                                    std::move(stop));
}

std::vector<LocalBlob> list_archive_in(const Path& store) {
  std::vector<LocalBlob> blobs;
  for (const Path& path : store::entries_of(store / "archive")) {
    const std::string name = path.filename();
    const JobId owner{name.substr(0, name.find('.'))};
    try {
      const Digest digest = Digest::from_hex(name.substr(name.find('.') + 1));
      blobs.push_back(
          {{{store::checked_name(owner)}, digest, store::size_of(path)}, store::age_of(path)});
    } catch (const Error&) {
      spdlog::warn("{} does not belong in the store", path.string());
    }
  }
  return blobs;
}

Path archive_path_in(const Path& store, const Blob& blob) {
  return store / "archive" / (store::checked_name(blob.job) + "." + blob.digest.hex());
}

void BlobStore::add_routes(HttpServer& server) {
  answer_roll_calls(server, self_.id);
  Route upload = store::upload_route(store::kBlobRoute, self_.id, disk_, Disk::Need::kEssential);
  const auto spare = std::make_shared<store::SpareRoom>(disk_.folder());
  // Deleting a job is how a full disk gets room, and is confirmed only once it is archived.
  upload.open_upload = [this, spare,
                        within_budget = upload.open_upload](const HttpRequest& request) {
    const bool is_archive = is_in_archive({request.parameter("job")});
    const std::optional<Bytes>& size = request.content_length;
    const bool may_go_beyond =
        request.headers.contains(kBeyondBudgetHeader) || (is_archive && size <= kUnbudgetedBytes);
    if (!size || !may_go_beyond) return within_budget(request);
    store::check_addressee({request.parameter("node")}, self_.id);
    if (!is_archive) return disk_.create_scratch(*size, Disk::Need::kBeyondBudget);
    spare->make_room_for(*size);
    return File::create(disk_.scratch_path());
  };
  server.route(upload, [this](const HttpRequest& request) {
    const Blob blob = blob_named_by(request);
    const auto job = request.headers.find(kJobHeader);
    if (job == request.headers.end() || job->second != blob.job.value ||
        digest_of(*request.upload) != blob.digest) {
      throw Corrupt("a copy of {} bytes arrived damaged", blob.size);
    }
    keep(blob, *request.upload);
    const auto kind = request.headers.find(kKindHeader);
    if (kind != request.headers.end() && kind->second == "result")
      write_note(blob.job, Note::kResult);
    return HttpResponse{};
  });
  // Whoever reads a copy checks it, so it can be sent as it lies.
  server.route({"GET", store::kBlobRoute}, [this](const HttpRequest& request) {
    const Path path = path_of(blob_named_by(request));
    if (!std::filesystem::exists(path)) {
      return HttpResponse::error(store::kNotHere, "it has no copy");
    }
    return HttpResponse::from_file(path);
  });
  serve<store::AskRelay>(server, Lane::kQuick, [this](const store::AskRelay& request) {
    return downloads_->idle_time(request.blob);
  });
  serve<store::ConfirmBlob>(server, Lane::kDisk, [this](const store::ConfirmBlob& request) {
    store::check_addressee(request.node, self_.id);
    return confirm(request.blob);
  });
  serve<KeepCopy>(server, Lane::kDisk, [this](const KeepCopy& request) {
    store::check_addressee(request.node, self_.id);
    if (!confirm(request.blob)) throw Unavailable("it has no good copy");
    if (request.is_result) write_note(request.blob.job, Note::kResult);
    return Done{};
  });
  serve<JobsWereAccepted>(server, Lane::kDisk, [this](const JobsWereAccepted& news) {
    for (const JobId& job : news.jobs) {
      if (file_exists(folder_of(job))) write_note(job, Note::kAccepted);
    }
    return Done{};
  });
  serve<LookForCopies>(server, Lane::kDisk, [this](const LookForCopies& request) {
    store::check_addressee(request.node, self_.id);
    LookForCopies::Reply missing;
    for (const auto& [blob, scrub_is_due] : request.blobs) {
      if (const auto damaged = look_for(blob, scrub_is_due)) missing.emplace_back(blob, *damaged);
    }
    return missing;
  });
  serve_deferred<TakeCopies>(server, Lane::kDisk, [this](TakeCopies request, auto reply) {
    store::check_addressee(request.node, self_.id);
    const std::lock_guard lock(copier_mutex_);
    if (copying_) throw Unavailable("it is busy with another copy");
    if (copier_.joinable()) copier_.join();
    copying_ = true;
    try {
      copier_ = std::jthread([=, this, copies = std::move(request.copies)](std::stop_token stop) {
        try {
          const TakeCopies::Reply errors = take_copies(copies, stop);
          copying_ = false;
          reply(errors);
        } catch (const std::exception& error) {
          copying_ = false;
          reply.fail(error);
        }
      });
    } catch (const std::system_error&) {
      copying_ = false;
      throw;
    }
  });
}

StoredBlob BlobStore::put(const JobId& job, const Path& path, const std::vector<Peer>& live,
                          std::stop_token stop, const WritersCheck& check, BlobKind kind,
                          const std::function<std::vector<Peer>()>& all_live) {
  const store::Discarder discarder(path);
  const BodySource content = BodySource::from_file(path);
  File file = File::open(path);
  const Blob blob{job, digest_of(file), file.size()};
  if (check) check(file);
  std::vector<Peer> confirmed;
  try {
    keep(blob, file);
    if (kind == BlobKind::kResult) write_note(job, Note::kResult);
    confirmed.push_back(self_);
  } catch (const Unavailable& error) {
    spdlog::warn("this node keeps no copy of a file of job {}: {}", job, error.what());
  }
  const auto upload = [&](const Peer& peer, bool beyond_budget) {
    HttpCall call = upload_to(peer, blob, beyond_budget);
    call.headers.emplace(kKindHeader, kind == BlobKind::kResult ? "result" : "other");
    call.source = content;
    return call;
  };
  const Seconds syncing = store::disk_time(blob.size);
  return {blob, make_copies(blob, kind, upload, syncing, syncing, confirmed, live, std::move(stop),
                            all_live)};
}

StoredBlob BlobStore::put_bytes(const JobId& job, const std::string& bytes,
                                const std::vector<Peer>& live,
                                const std::function<std::vector<Peer>()>& all_live,
                                std::stop_token stop) {
  const Blob blob{job, digest(bytes_of(bytes)), bytes.size()};
  bool beyond_budget = false;
  const auto upload = [&](const Peer& peer, bool is_last_resort) {
    HttpCall call = upload_to(peer, blob, beyond_budget || is_last_resort);
    call.body = bytes;
    return call;
  };
  // The archive's writer judges its holders itself.
  const BlobKind kind = is_in_archive(job) ? BlobKind::kRecomputable : BlobKind::kOther;
  const auto send = [&] {
    return make_copies(blob, kind, upload, {}, {}, {}, live, stop, all_live);
  };
  if (is_in_archive(job) && blob.size > kUnbudgetedBytes) {
    try {
      std::vector<NodeId> holders = send();
      const std::size_t well_placed =
          std::ranges::count_if(holders, [&](const NodeId& id) { return has_node(live, id); });
      if (well_placed >= std::min(live.size(), kBlobCopies)) return {blob, std::move(holders)};
    } catch (const Unavailable& error) {
      spdlog::debug("{} is sent again: {}", job, error.what());
    }
    beyond_budget = true;
  }
  std::vector<NodeId> holders = send();
  return {blob, std::move(holders)};
}

void BlobStore::keep_bytes(const JobId& job, const std::string& bytes) {
  File file = File::create(disk_.scratch_path());
  const store::Discarder discarder(file.path());
  file.write(0, bytes_of(bytes));
  keep({job, digest(bytes_of(bytes)), bytes.size()}, file);
}

std::optional<Path> BlobStore::find(const Blob& blob) {
  return verify(blob) ? std::optional(path_of(blob)) : std::nullopt;
}

Path BlobStore::fetch(const Blob& blob, const std::vector<Peer>& holders,
                      const std::vector<Peer>& hints, std::stop_token stop) {
  if (verify(blob)) return path_of(blob);
  std::vector<Peer> sources = store::in_random_order(hints);
  std::erase_if(sources, [&](const Peer& hint) { return has_node(holders, hint.id); });
  sources.resize(std::min(sources.size(), store::kHintsInAll));
  const std::vector<Peer> sure = store::in_random_order(holders);
  sources.insert(sources.begin() + std::min(sources.size(), store::kHintsFirst), sure.begin(),
                 sure.end());
  std::erase_if(sources, [&](const Peer& source) { return source.id == self_.id; });
  return download_copy(blob, {std::move(sources)}, std::move(stop));
}

Path BlobStore::fetch_once(const Blob& blob, const std::vector<Peer>& holders, const Path& scratch,
                           std::stop_token stop) {
  store::discard(scratch);
  if (verify(blob)) return path_of(blob);
  store::download(client_, disk_, *downloads_, blob, {holders}, scratch, std::move(stop));
  return scratch;
}

Path BlobStore::fetch_through(const Peer& relay, const Blob& blob, const std::vector<Peer>& holders,
                              std::stop_token stop) {
  if (verify(blob)) return path_of(blob);
  store::BlobSources sources{.in_order = store::in_random_order(holders, {relay}),
                             .first_is_relay = true};
  return download_copy(blob, sources, std::move(stop));
}

void BlobStore::read_part(const Blob& blob, std::vector<Peer>& holders, Bytes offset,
                          std::span<std::byte> into, std::stop_token stop) {
  const auto began = Clock::now();
  store::download_piece(client_, blob, holders, offset, into, std::move(stop));
  // One that was later still has been passed over already.
  const Seconds taken = Clock::now() - began;
  if (store::kReadPatience / 10 < taken && taken < store::kReadPatience) {
    std::ranges::rotate(holders, holders.begin() + 1);
  }
}

BodySource BlobStore::read_from_holders(const StoredBlob& stored, const std::vector<Peer>& live,
                                        std::stop_token stop) {
  std::vector<Peer> holders = store::in_random_order(ask_holders(stored, live, stop).confirmed);
  if (holders.empty()) {
    throw Unavailable("none of its {} holders has a good copy and answers", stored.holders.size());
  }
  return {stored.blob.size, [=, this, blob = stored.blob](Bytes offset, auto into) mutable {
            store::download_piece(client_, blob, holders, offset, into, stop);
          }};
}

// A copy that is here could not be read. It stays until there is a good one to take its place.
Path BlobStore::download_copy(const Blob& blob, const store::BlobSources& sources,
                              std::stop_token stop, Disk::Need need) {
  std::error_code ignored;
  const bool replaces = std::filesystem::exists(path_of(blob), ignored);
  const bool was_damaged = has_damaged(blob);
  if (was_damaged) make_room_for(blob, sources.in_order, stop);
  const Path path = replaces || was_damaged ? disk_.scratch_path() : path_of(blob);
  store::download(client_, disk_, *downloads_, blob, sources, path, std::move(stop), need);
  if (path == path_of(blob)) return path;
  const store::Discarder discarder(path);
  File file = File::open(path);
  keep(blob, file);
  return path_of(blob);
}

// A disk that cannot hold both gives up its damaged copy, once another node has a good one.
void BlobStore::make_room_for(const Blob& blob, const std::vector<Peer>& sources,
                              std::stop_token stop) {
  if (disk_.available() >= blob.size) return;
  StoredBlob elsewhere{blob};
  for (const Peer& source : sources) elsewhere.holders.push_back(source.id);
  if (!ask_holders(elsewhere, sources, std::move(stop)).confirmed.empty()) remove_damaged(blob);
}

HoldersWord BlobStore::ask_holders(const StoredBlob& stored, const std::vector<Peer>& live,
                                   std::stop_token stop) {
  const std::vector<Peer> holders = live_holders(stored, live);
  std::vector<store::ConfirmBlob> questions;
  for (const Peer& holder : holders) questions.push_back({holder.id, stored.blob});
  const Seconds timeout = CallOptions().timeout + store::disk_time(stored.blob.size);
  const auto answers = ask_while_present(client_, holders, questions, {timeout, stop});
  HoldersWord word;
  for (std::size_t i = 0; i < holders.size(); ++i) {
    if (answers[i].reply == true) word.confirmed.push_back(holders[i]);
    if (answers[i].reply == false) word.lacking.push_back(holders[i].id);
    if (answers[i].is_error) word.failing.push_back(holders[i].id);
  }
  return word;
}

MissingCopies BlobStore::look_for_copies(const std::vector<StoredBlob>& blobs,
                                         const std::vector<Peer>& asked, std::stop_token stop,
                                         const std::set<Blob>& to_scrub) {
  std::map<NodeId, std::vector<std::pair<Blob, bool>>> by_holder;
  for (const auto& [blob, holders] : blobs) {
    const bool scrub_is_due = to_scrub.contains(blob);
    for (const NodeId& holder : holders) by_holder[holder].emplace_back(blob, scrub_is_due);
  }
  std::vector<Address> addresses;
  std::vector<LookForCopies> questions;
  for (const Peer& peer : asked) {
    if (!by_holder.contains(peer.id)) continue;
    addresses.push_back(peer.address);
    questions.push_back({peer.id, by_holder.at(peer.id)});
  }
  const auto question = [&](std::size_t i) { return questions[i]; };
  const auto answers = call_each(client_, addresses, question, {.stop = std::move(stop)});
  MissingCopies missing;
  for (std::size_t i = 0; i < answers.size(); ++i) {
    if (const auto& reply = answers[i].reply) {
      for (const auto& [blob, damaged] : *reply) {
        missing.blobs[blob].insert(questions[i].node);
        if (damaged) missing.damaged.insert(blob);
      }
    } else {
      missing.silent.insert(questions[i].node);
    }
  }
  return missing;
}

std::vector<NodeId> BlobStore::repair(const StoredBlob& stored, const std::vector<Peer>& live,
                                      std::stop_token stop, BlobKind kind) {
  const Blob& blob = stored.blob;
  const auto began = Clock::now();
  const HoldersWord word = ask_holders(stored, live, stop);
  std::vector<Peer> confirmed = word.confirmed;
  if (confirmed.empty()) {
    // A node that once fetched the blob may still have it. Each attempt asks some others.
    StoredBlob perhaps{blob};
    for (const Peer& peer : store::in_random_order(live)) {
      const bool asked = std::ranges::count(stored.holders, peer.id) > 0;
      if (!asked && perhaps.holders.size() < store::kHintsInAll) perhaps.holders.push_back(peer.id);
    }
    confirmed = ask_holders(perhaps, live, stop).confirmed;
  }
  // Failing that, a holder that is slow to answer is the last hope.
  std::vector<Peer> sources = confirmed.empty() ? live_holders(stored, live) : confirmed;
  if (confirmed.empty()) {
    std::erase_if(sources,
                  [&](const Peer& peer) { return std::ranges::count(word.lacking, peer.id) > 0; });
    sources = call_roll(client_, sources, stop).present;
  }
  if (sources.empty()) {
    throw Unavailable("none of its {} holders has a good copy and answers", stored.holders.size());
  }

  TakeCopies order{.copies = {{blob, store::in_random_order(sources)}}};
  const auto order_copy = [&](const Peer& peer, bool beyond_budget) {
    order.node = peer.id;
    order.copies.front().beyond_budget = beyond_budget;
    return make_call(peer.address, order, store::kLongestTransfer);
  };
  const auto may_be_safe_to_stop = [&](const Peer& peer) {
    return peer.draining && !has_node(word.confirmed, peer.id);
  };
  std::vector<Peer> places = live;
  std::erase_if(places, may_be_safe_to_stop);
  std::erase_if(confirmed, may_be_safe_to_stop);
  const Seconds at_disk_rate = store::disk_time(blob.size);
  const StoredBlob repaired{
      blob, make_copies(blob, kind, order_copy, 2 * at_disk_rate,
                        2 * at_disk_rate + Seconds(blob.size / store::kTrickleRate), confirmed,
                        places, stop)};
  // A copy that has waited long for the others may have been collected, since no record names it.
  if (Clock::now() - began >= store::kLongRepair &&
      !look_for_copies({repaired}, places, stop).blobs.empty()) {
    throw Unavailable("a new copy was gone before the others were made");
  }
  return repaired.holders;
}

// All are fetched before any is synced, so that they share the commits of the file system's
// journal.
TakeCopies::Reply BlobStore::take_copies(const std::vector<TakeCopies::Copy>& copies,
                                         std::stop_token stop) {
  const auto began = Clock::now();
  TakeCopies::Reply errors;
  std::vector<Blob> taken;
  for (const auto& [blob, sources, beyond_budget] : copies) {
    const Disk::Need need = beyond_budget ? Disk::Need::kBeyondBudget : Disk::Need::kEssential;
    std::string& why_not = errors.emplace_back();
    try {
      if (!verify(blob) || scrubber_->failed_last_read(blob))
        download_copy(blob, {sources}, stop, need);
      if (!check_on_disk(blob)) throw Corrupt("its disk has damaged a copy of {} bytes", blob.size);
      taken.push_back(blob);
    } catch (const Error& error) {
      why_not = error.what();
    }
    if (Clock::now() - began > store::kLongestCopyBatch || stop.stop_requested()) break;
  }
  if (taken.empty() && !errors.empty()) throw Unavailable("{}", errors.front());
  sync(taken);
  return errors;
}

// Nothing if there is a copy that is not known to be bad. Otherwise whether there is a bad one.
std::optional<bool> BlobStore::look_for(const Blob& blob, bool scrub_is_due) {
  const Path path = path_of(blob);
  std::error_code absent;
  const auto written = std::filesystem::last_write_time(path, absent);
  const bool damaged =
      absent ? std::filesystem::exists(path_of_damaged(blob)) : scrubber_->failed_last_read(blob);
  if (damaged || (!absent && (scrub_is_due || scrubber_->distrusts(written)))) {
    scrubber_->read_soon(blob);
  }
  // It may have been taken back between the two looks. A disk that cannot tell makes this throw.
  if (damaged || (absent && !std::filesystem::exists(path))) return damaged;
  return std::nullopt;
}

// A copy that was collected while it waited says nothing against the disk.
bool BlobStore::scrub(const Blob& blob) {
  return check_on_disk(blob) || !(has_damaged(blob) || std::filesystem::exists(path_of(blob)));
}

// A copy may be the last, so it is set aside only if two reads agree that its bytes are wrong.
// Reads that fail or differ show a fault on the way from the disk, which may pass.
bool BlobStore::verify(const Blob& blob) {
  const Path path = path_of(blob);
  std::error_code ignored;
  if (!std::filesystem::exists(path, ignored)) return take_back(blob);
  const File file = File::open(path);
  const std::optional<Digest> first = digest_if_readable(file);
  if (first == blob.digest) return true;
  forget_cached(file);
  const std::optional<Digest> second = digest_if_readable(file);
  if (second == blob.digest) return true;
  if (first && first == second) set_aside(blob, file);
  return false;
}

std::vector<JobId> BlobStore::jobs() const {
  std::vector<JobId> jobs;
  for (const Path& folder : store::entries_of(disk_.folder() / "blobs")) {
    if (store::is_safe_name(folder.filename().string())) jobs.push_back({folder.filename()});
  }
  return jobs;
}

std::vector<LocalBlob> BlobStore::list(const JobId& job) const {
  std::vector<LocalBlob> blobs;
  for (const Path& path : store::entries_of(folder_of(job))) {
    try {
      const Digest digest = Digest::from_hex(path.filename().string());
      blobs.push_back({{job, digest, store::size_of(path)}, store::age_of(path)});
    } catch (const Corrupt&) {
      spdlog::warn("{} does not belong in the store", path.string());
    }
  }
  return blobs;
}

bool BlobStore::was_sent_result(const JobId& job) const {
  std::error_code ignored;
  return std::filesystem::exists(path_of_note(job, Note::kResult), ignored);
}

void BlobStore::tell_of_acceptance(const std::vector<Peer>& holders,
                                   const std::map<NodeId, std::set<JobId>>& jobs,
                                   const std::stop_token& stop) {
  const auto tell = [&](std::size_t i) {
    return make_call(holders[i].address, JobsWereAccepted{jobs.at(holders[i].id)},
                     store::kCourtesyTimeout);
  };
  client_.send_all(holders.size(), tell, stop);
}

bool BlobStore::was_told_of_acceptance(const JobId& job) const {
  std::error_code ignored;
  return std::filesystem::exists(path_of_note(job, Note::kAccepted), ignored);
}

bool BlobStore::has_damaged(const Blob& blob) const {
  std::error_code ignored;
  return std::filesystem::exists(path_of_damaged(blob), ignored);
}

void BlobStore::remove_damaged(const Blob& blob) {
  store::discard(path_of_damaged(blob));
}

void BlobStore::remove_damaged_except(const Blob& blob) try {
  const Path kept = path_of_damaged(blob);
  for (const Path& path : store::entries_of(kept.parent_path())) {
    if (path != kept) store::discard(path);
  }
} catch (const Unavailable& error) {
  spdlog::debug("damaged copies stay: {}", error.what());
}

void BlobStore::remove(const Blob& blob) {
  remove_damaged(blob);
  store::discard(path_of(blob));
  scrubber_->forget(blob);
}

void BlobStore::remove_if_older(const Blob& blob, Seconds age) {
  const std::lock_guard lock(renaming_);
  if (store::age_of(path_of(blob)) > age) remove(blob);
}

void BlobStore::remove_job(const JobId& job) {
  for (const Note note : {Note::kAccepted, Note::kResult}) store::discard(path_of_note(job, note));
  store::discard(path_of_damaged({job}).parent_path());
  store::discard(folder_of(job));
}

Path BlobStore::folder_of(const JobId& job) const {
  return disk_.folder() / "blobs" / store::checked_name(job);
}

Path BlobStore::path_of(const Blob& blob) const {
  if (is_in_archive(blob.job)) return archive_path_in(disk_.folder(), blob);
  return folder_of(blob.job) / blob.digest.hex();
}

Path BlobStore::path_of_damaged(const Blob& blob) const {
  return disk_.folder() / "damaged" / store::checked_name(blob.job) / blob.digest.hex();
}

Path BlobStore::path_of_note(const JobId& job, Note note) const {
  return disk_.folder() / (note == Note::kResult ? "ending" : "accepted") /
         store::checked_name(job);
}

void BlobStore::write_note(const JobId& job, Note note) {
  const Path path = path_of_note(job, note);
  store::make_folder(path.parent_path());
  File::create(path);
  store::sync_way_to(path, disk_.folder());
}

void BlobStore::keep(const Blob& blob, File& file) {
  store::make_folder(path_of(blob).parent_path());
  if (blob.size >= store::kLeastShardSize) store::write_back_in_turns(disk_, file);
  file.sync();  // First, since it may replace a good copy.
  {
    const std::lock_guard lock(renaming_);
    store::move_file(file.path(), path_of(blob));
  }
  store::sync_way_to(path_of(blob), disk_.folder());
  remove_damaged(blob);
}

bool BlobStore::confirm(const Blob& blob) {
  if (!check_on_disk(blob)) return false;
  sync({blob});  // It may be a fetched copy.
  return true;
}

// A good copy's age begins anew.
bool BlobStore::check_on_disk(const Blob& blob) {
  std::error_code ignored;
  if (std::filesystem::exists(path_of(blob), ignored)) {
    const File file = File::open(path_of(blob));
    if (blob.size >= store::kLeastShardSize) store::write_back_in_turns(disk_, file);
    forget_cached(file);
  }
  if (!verify(blob)) return false;
  scrubber_->forget(blob);
  const std::lock_guard lock(renaming_);
  ::futimens(File::open(path_of(blob)).descriptor(), nullptr);
  return true;
}

void BlobStore::sync(const std::vector<Blob>& blobs) {
  std::set<Path> folders{disk_.folder()};
  for (const Blob& blob : blobs) {
    File::open(path_of(blob)).sync();
    const Path folder = path_of(blob).parent_path();
    folders.insert({folder, folder.parent_path()});
  }
  std::ranges::for_each(folders, sync_folder);
}

// A disk may give the same wrong bytes twice, and the right ones later.
void BlobStore::set_aside(const Blob& blob, const File& file) try {
  spdlog::warn("removing {}, which is damaged, to {}", file.path().string(),
               path_of_damaged(blob).parent_path().string());
  store::make_folder(path_of_damaged(blob).parent_path());
  const std::lock_guard lock(renaming_);
  struct stat opened, named;
  if (::fstat(file.descriptor(), &opened) == 0 && ::stat(file.path().c_str(), &named) == 0 &&
      opened.st_ino == named.st_ino) {
    store::move_file(file.path(), path_of_damaged(blob));
  }
} catch (const Unavailable& error) {
  spdlog::warn("a damaged copy stays where it is: {}", error.what());
}

bool BlobStore::take_back(const Blob& blob) try {
  if (!has_damaged(blob)) return false;
  File file = File::open(path_of_damaged(blob));
  forget_cached(file);
  if (digest_if_readable(file) != blob.digest) return false;
  spdlog::info("{} is read rightly again, and is taken back", file.path().string());
  keep(blob, file);
  return true;
} catch (const Unavailable&) {
  return false;  // It has just been replaced, or taken back.
}

}  // namespace harrow
