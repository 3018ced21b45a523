// For tests: the stores of several nodes in one process, with real sockets, folders and faults.
#pragma once

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <random>

#include "store/blob_store.h"
#include "store/capture_store.h"
#include "store/folders.h"

namespace harrow {

struct StoreNode {
  StoreNode(const std::string& name, const std::string& host, Bytes budget, bool started = true)
      : peer{NodeId{name}, host, server.address()}, disk(folder.path() / "store", budget) {
    if (started) server.start();
  }
  ~StoreNode() { server.stop(); }

  void kill() { server.stop(); }

  // From outside, a paused process is a port that takes connections and never answers.
  void pause() {
    kill();
    silent_port = Socket::listen(peer.address);
  }

  void wipe() { store::discard(disk.folder()); }

  // Flips a bit in the middle of every file.
  void corrupt() {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(disk.folder())) {
      if (!entry.is_regular_file()) continue;
      std::string content = read_file(entry.path());
      content.at(content.size() / 2) ^= 1;
      File::create(entry.path()).write(0, bytes_of(content));
    }
  }

  Path write_scratch(std::string_view content) {
    File file = File::create(disk.scratch_path());
    file.write(0, bytes_of(content));
    return file.path();
  }

  TemporaryFolder folder;
  HttpServer server{{{"127.0.0.1", 0}, "secret"}};
  HttpClient client{{"127.0.0.1", "secret"}};
  Peer peer;
  Disk disk;
  std::vector<Address> voters;
  bool voters_are_pledged = false;
  BlobStore blobs{
      peer, disk, server, client, [this] { return voters; }, [this] { return voters_are_pledged; }};
  CaptureStore captures{peer, disk, server, client};
  Socket silent_port;
};

class LocalStores {
 public:
  // A test that adds routes starts the servers itself.
  explicit LocalStores(std::size_t count, bool started = true) : started_(started) {
    while (nodes_.size() < count) add();
  }

  StoreNode& add(const std::string& host = "host", Bytes budget = 100 * GiB) {
    return nodes_.emplace_back(fmt::format("n{}", nodes_.size()), host, budget, started_);
  }

  StoreNode& operator[](std::size_t index) { return nodes_[index]; }
  StoreNode& operator[](const NodeId& id) { return nodes_[std::stoul(id.value.substr(1))]; }

  // All of them, whatever has happened to them: news of a failure travels slowly.
  std::vector<Peer> peers() const {
    std::vector<Peer> peers;
    for (const StoreNode& node : nodes_) peers.push_back(node.peer);
    return peers;
  }

  std::vector<Peer> peers(const std::vector<NodeId>& ids) {
    std::vector<Peer> peers;
    for (const NodeId& id : ids) peers.push_back((*this)[id].peer);
    return peers;
  }

 private:
  const bool started_;
  std::deque<StoreNode> nodes_;
};

inline std::string random_content(Bytes size) {
  std::string content(size, '\0');
  std::ranges::generate(content, std::minstd_rand(size + 1));
  return content;
}

// By this process, and not from the page cache.
inline Bytes bytes_read_from_disks() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_inblock * 512;
}

inline bool counts_disk_reads(StoreNode& node) {
  File file = File::open(node.write_scratch(random_content(MiB)));
  file.sync();
  ::posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  const Bytes before = bytes_read_from_disks();
  read_file(file.path());
  return bytes_read_from_disks() - before >= MiB;
}

}  // namespace harrow
