// Blobs: a job's files, named by their SHA-256: its leaves, plan, large sums and result. Jobs share
// none, so collecting one job's blobs never races with storing another's.
//
// The store moves and checks copies; the caller records who holds them. Lists of `live` nodes may
// include this one, and may be out of date. All calls block, and throw Unavailable when stopped.
// For any number of threads.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <set>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/checksum.h"
#include "store/disk.h"
#include "wire/http_client.h"
#include "wire/http_server.h"

namespace harrow {

namespace store {
class Downloads;
class Scrubber;
struct BlobSources;
}  // namespace store

inline constexpr std::size_t kBlobCopies = 3;

struct Blob {
  JobId job;
  Digest digest;
  Bytes size = 0;

  auto operator<=>(const Blob&) const = default;
};

// A result's holders note that it is one before the ledger can name it: see was_sent_result().
// Only what can be made again may lie on voters alone: see transfer/off_voters.h.
enum class BlobKind { kResult, kRecomputable, kOther };

struct StoredBlob {
  Blob blob;
  std::vector<NodeId> holders;  // Each has checked and synced its copy.
};

struct LocalBlob {
  Blob blob;
  Seconds age;  // Since it came, or since a repair last counted on it.
};

// Blobs whose job's name begins so are the archive's files (docs/archive.md), and belong to no job.
inline constexpr char kArchiveName[] = "archive-";

inline bool is_in_archive(const JobId& job) {
  return job.value.starts_with(kArchiveName);
}

// Those in a store's folder, and where each lies. Throws Unavailable if that cannot be read.
std::vector<LocalBlob> list_archive_in(const Path& store);
Path archive_path_in(const Path& store, const Blob& blob);

// Holders that are silent or not live are in neither list.
struct HoldersWord {
  std::vector<Peer> confirmed;  // Each has just checked and synced its copy.
  std::vector<NodeId> lacking;
  std::vector<NodeId> failing;  // Each has answered with an error. Its copy may yet be good.
};

struct MissingCopies {
  std::map<Blob, std::set<NodeId>> blobs;  // Each with the holders that have no good copy.
  std::set<Blob>
      damaged;  // Those of them that a holder has read wrongly, and may yet read rightly.
  std::set<NodeId> silent;
};

// Has a node fetch blobs from those that hold them, and then check and sync its copies.
struct TakeCopies {
  static constexpr char kName[] = "take-copies";
  // Why each copy failed, or an empty text. Those beyond its end were not begun, for lack of time.
  // If none succeeds, the call fails instead.
  using Reply = std::vector<std::string>;

  struct Copy {
    static constexpr std::size_t kFirstFields = 2;

    Blob blob;
    std::vector<Peer> sources;  // In the order in which to try them.
    bool beyond_budget = false;
  };

  NodeId node;
  std::vector<Copy> copies;
};

class BlobStore {
 public:
  // Adds its routes, so before server.start(). Stop the server before destroying this.
  // `voters` gives the addresses of the voters' nodes, as far as this node knows them.
  // `voters_are_pledged` tells whether they may confirm nothing alone: see docs/archive.md.
  BlobStore(Peer self, Disk& disk, HttpServer& server, HttpClient& client,
            std::function<std::vector<Address>()> voters = {},
            std::function<bool()> voters_are_pledged = {});
  ~BlobStore();

  // Takes over `file`, which is on the store's disk (Disk::scratch_path). Returns once three nodes
  // have synced it, placed as wire/placement.h says. Otherwise throws Unavailable. If `live` is
  // only a sample, `all_live` lists the nodes to go on to when too few of those take it.
  StoredBlob put(const JobId& job, const Path& file, const std::vector<Peer>& live,
                 std::stop_token stop = {}, const WritersCheck& check = {},
                 BlobKind kind = BlobKind::kOther,
                 const std::function<std::vector<Peer>()>& all_live = {});

  // The same for a few bytes in memory. It needs nothing of this node's disk. A file of the
  // archive goes beyond the budgets of `live` sooner than to other nodes, or nowhere.
  StoredBlob put_bytes(const JobId& job, const std::string& bytes, const std::vector<Peer>& live,
                       const std::function<std::vector<Peer>()>& all_live, std::stop_token stop);

  // Syncs them on this node alone, whatever its budget.
  void keep_bytes(const JobId& job, const std::string& bytes);

  // The path of a checked local copy, if there is one.
  std::optional<Path> find(const Blob& blob);

  // The path of a checked local copy, downloaded if need be. `hints` may have one (other members
  // of the gang, say) and are asked first, to spare the holders. Both are tried in a random order.
  // Throws Unavailable if none gives a good copy.
  Path fetch(const Blob& blob, const std::vector<Peer>& holders,
             const std::vector<Peer>& hints = {}, std::stop_token stop = {});

  // The same, for a blob that is read once. A download goes to `scratch`, in place of whatever is
  // there, and does not become a local copy. The holders are tried in their order.
  Path fetch_once(const Blob& blob, const std::vector<Peer>& holders, const Path& scratch,
                  std::stop_token stop = {});

  // The same as `fetch`, from a node that is fetching the blob too, so that many need not ask three
  // holders. Those are asked if the relay is dead or silent, or is too long in getting its copy.
  Path fetch_through(const Peer& relay, const Blob& blob, const std::vector<Peer>& holders,
                     std::stop_token stop = {});

  // The blob's bytes, which it gets from the holders piece by piece as they are read. That needs no
  // room, and no memory between reads. The holders check their copies first, but the caller must
  // check what it reads. Both this and a read throw Unavailable if no holder serves.
  BodySource read_from_holders(const StoredBlob& stored, const std::vector<Peer>& live,
                               std::stop_token stop = {});

  // Some of its bytes, which the caller must check. It puts the holder to ask next first.
  void read_part(const Blob& blob, std::vector<Peer>& holders, Bytes offset,
                 std::span<std::byte> into, std::stop_token stop = {});

  HoldersWord ask_holders(const StoredBlob& stored, const std::vector<Peer>& live,
                          std::stop_token stop = {});

  // Has the holders that are in `asked` only look for their files, which shows a wiped or old disk,
  // and the damage that they know of. They then read those `to_scrub` through, in the background.
  // For a page of blobs at a time.
  MissingCopies look_for_copies(const std::vector<StoredBlob>& blobs,
                                const std::vector<Peer>& asked, std::stop_token stop = {},
                                const std::set<Blob>& to_scrub = {});

  // Has the live holders check their copies, makes up any that are missing, and returns the three
  // that hold it now. Runs on any node, and no byte passes through that one. Throws Unavailable if
  // it cannot. A node that is being drained may remain a holder, but never becomes one.
  std::vector<NodeId> repair(const StoredBlob& stored, const std::vector<Peer>& live,
                             std::stop_token stop = {}, BlobKind kind = BlobKind::kOther);

  // Whether all these vote, while this node does not.
  bool is_alone_off_voters(const std::vector<Peer>& holders) const;

  // Reads the local copy through, perhaps from the page cache. One that is damaged on the disk too
  // is set aside, where it counts as missing, but comes back if it is ever read rightly. Does not
  // change its age.
  bool verify(const Blob& blob);

  // What is on this disk: copies held for others and fetched ones alike. Both throw Unavailable if
  // a folder cannot be read.
  std::vector<JobId> jobs() const;
  std::vector<LocalBlob> list(const JobId& job) const;
  std::vector<LocalBlob> list_archive() const { return list_archive_in(disk_.folder()); }

  // Whether `put` has left a result of this job here. That may never have been committed.
  bool was_sent_result(const JobId& job) const;

  // Has those holders of a job's inputs that answer note durably that it was accepted.
  void tell_of_acceptance(const std::vector<Peer>& holders,
                          const std::map<NodeId, std::set<JobId>>& jobs,
                          const std::stop_token& stop = {});
  bool was_told_of_acceptance(const JobId& job) const;

  bool has_damaged(const Blob& blob) const;

  // Both also remove what is set aside as damaged.
  void remove(const Blob& blob);
  void remove_job(const JobId& job);
  // Unless a repair has sent it, or counted on it, within `age`.
  void remove_if_older(const Blob& blob, Seconds age);
  void remove_damaged(const Blob& blob);
  // Of its job's other files.
  void remove_damaged_except(const Blob& blob);

 private:
  using CopyTo = std::function<HttpCall(const Peer&, bool beyond_budget)>;

  enum class Note { kAccepted, kResult };

  Path folder_of(const JobId& job) const;
  Path path_of(const Blob& blob) const;
  Path path_of_damaged(const Blob& blob) const;
  Path path_of_note(const JobId& job, Note note) const;

  void add_routes(HttpServer& server);
  void keep(const Blob& blob, File& file);
  void write_note(const JobId& job, Note note);
  Path download_copy(const Blob& blob, const store::BlobSources& sources, std::stop_token stop,
                     Disk::Need need = Disk::Need::kEssential);
  bool confirm(const Blob& blob);
  bool check_on_disk(const Blob& blob);
  void sync(const std::vector<Blob>& blobs);
  bool scrub(const Blob& blob);
  std::optional<bool> look_for(const Blob& blob, bool scrub_is_due);
  TakeCopies::Reply take_copies(const std::vector<TakeCopies::Copy>& copies, std::stop_token stop);
  std::vector<Peer> with_votes(std::vector<Peer> peers) const;
  std::vector<NodeId> make_copies(const Blob& blob, BlobKind kind, const CopyTo& copy_to,
                                  Seconds usually, Seconds at_most,
                                  const std::vector<Peer>& confirmed, const std::vector<Peer>& live,
                                  std::stop_token stop,
                                  const std::function<std::vector<Peer>()>& all_live = {});
  void set_aside(const Blob& blob, const File& file);
  bool take_back(const Blob& blob);
  void make_room_for(const Blob& blob, const std::vector<Peer>& sources, std::stop_token stop);

  const Peer self_;
  Disk& disk_;
  HttpClient& client_;
  const std::function<std::vector<Address>()> voters_;
  const std::function<bool()> voters_are_pledged_;
  const std::shared_ptr<store::Downloads> downloads_;
  // So that removing a damaged or surplus copy cannot hit one that a repair has just counted on.
  std::mutex renaming_;
  const std::unique_ptr<store::Scrubber> scrubber_;
  // For a repair. It takes one batch at a time, and the repairer then turns to another node.
  std::atomic<bool> copying_ = false;
  std::mutex copier_mutex_;
  std::jthread copier_;
};

}  // namespace harrow
