// The bytes of a backup are moved by all the nodes, each streaming one file at a time between the
// folder and the store. An *errand* is one such file. Any may be run twice.
#pragma once

#include <variant>

#include "node/backup/folder.h"
#include "schedule/node_parts.h"

namespace harrow::backup {

struct Errand {
  static constexpr char kName[] = "backup-errand";

  // From the store to the folder.
  struct SaveBlob {
    StoredBlob stored;
  };
  struct SaveCapture {
    CheckpointId checkpoint;
    Rank rank = 0;
    CapturePlacement placement;
  };
  // Reads it through.
  struct Check {
    Piece piece;
  };
  // From the folder to the store.
  struct LoadBlob {
    Piece piece;
  };
  struct LoadCapture {
    Piece piece;
    CheckpointId checkpoint;
    Rank rank = 0;
  };
  // Finds how a plan fits nodes with these memory caps.
  struct Fit {
    Piece plan;
    std::vector<Bytes> caps;
  };

  struct Reply {
    Piece piece = Piece();
    std::vector<NodeId> holders;  // Of what was loaded.
    std::string unreadable;       // Why the store could not give what was to be saved.
    std::optional<JobShape> shape;
  };

  using Task = std::variant<SaveBlob, SaveCapture, Check, LoadBlob, LoadCapture, Fit>;

  std::string folder;
  Task task;
};

Errand::Reply run_errand(const NodeParts& parts, const Errand& errand, const std::stop_token& stop);

// Hands errands to the live nodes. For one thread.
class Dispatcher {
 public:
  Dispatcher(const NodeParts& parts, const Folder& folder, std::stop_token stop)
      : parts_(parts), folder_(folder), stop_(std::move(stop)) {}

  // The replies are in the order of the tasks. One whose node fails or leaves goes to another.
  // Throws Refused for a damaged file, and HttpError if node after node fails with one.
  // `meanwhile` is called every few seconds.
  std::vector<Errand::Reply> run(
      const std::vector<Errand::Task>& tasks, const std::function<void()>& meanwhile = [] {});

 private:
  struct Worker {
    Address address;
    Incarnation incarnation;
    unsigned failures = 0;  // In a row. It may not see the folder.
    std::uint64_t errands = 0;
    std::optional<std::size_t> task;
  };

  // Returns the tasks of those that have gone.
  std::vector<std::size_t> refresh_workers();
  Worker* choose_worker(const std::set<Address>& tried);

  const NodeParts& parts_;
  const Folder& folder_;
  const std::stop_token stop_;
  std::map<NodeId, Worker> workers_;
  Clock::time_point refreshed_at_;
};

}  // namespace harrow::backup
