// What a checkpoint costs, and a restore with holders lost, between processes on this host.
//
//   store_capture_store_perf NODES CAPTURE_SIZE [copies|tls]
//
// Every node protects one capture, and then reads its neighbour's. `copies` shows each node only
// two peers, as in a cluster of three, where the code is three plain copies.
#include <algorithm>
#include <random>

#include "store/capture_store.h"
#include "store/folders.h"
#include "wire/testing/processes.h"

namespace harrow {
namespace {

constexpr int kCheckpoints = 3;
constexpr Bytes kReadSize = 512 * KiB;  // As the executor reads.

struct Settings {
  Rank nodes;
  Bytes capture_size;
  bool copies;
  bool tls;
};

class Node {
 public:
  Node(Processes& processes, Rank rank, const Settings& settings)
      : processes_(processes), rank_(rank), settings_(settings) {
    server_.start();
    peers_ = processes.share(self_);
  }
  ~Node() { server_.stop(); }

  void checkpoint() {
    store_.remove(id_);
    ++id_.number;
    const Path file = write_capture();
    std::vector<Peer> live = peers_;
    if (settings_.copies) live = {neighbour(1), neighbour(2)};
    CapturePlacement placement;
    const auto cost =
        processes_.measure([&] { placement = store_.protect(id_, rank_, file, live); });
    placements_ = processes_.share(placement);
    double stored = 0;
    for (const Bytes bytes : processes_.share(store::size_of(disk_.folder()))) stored += bytes;
    report(fmt::format("protect, storing {:.2f}x", stored / total()), cost);
  }

  // The first holders of the capture count as lost, which is the worst case: they hold data.
  void restore(std::size_t lost) {
    const Rank source = (rank_ + 1) % settings_.nodes;
    const auto gone = std::span(placements_[source].holders).first(lost);
    std::vector<Peer> live = peers_;
    std::erase_if(live, [&](const Peer& peer) { return std::ranges::count(gone, peer.id) > 0; });
    const auto cost = processes_.measure([&] {
      const auto reader = store_.open(id_, placements_, live);
      std::vector<std::byte> buffer(kReadSize);
      for (Bytes offset = 0; offset < settings_.capture_size; offset += kReadSize) {
        const Bytes size = std::min(kReadSize, settings_.capture_size - offset);
        reader->read(source, offset, std::span(buffer).first(size));
      }
    });
    report(fmt::format("restore, {} lost", lost), cost);
  }

 private:
  const Peer& neighbour(Rank distance) const { return peers_[(rank_ + distance) % peers_.size()]; }
  double total() const { return static_cast<double>(settings_.capture_size) * settings_.nodes; }

  Path write_capture() {
    std::vector<std::uint32_t> chunk(16 * KiB);
    std::ranges::generate(chunk, std::minstd_rand(rank_ + 1));
    const auto bytes = std::as_bytes(std::span(chunk));
    File file = File::create(disk_.scratch_path());
    for (Bytes at = 0; at < settings_.capture_size; at += bytes.size()) file.write(at, bytes);
    file.resize(settings_.capture_size);
    return file.path();
  }

  void report(std::string_view what, Processes::Cost cost) const {
    if (rank_ != 0) return;
    fmt::print("{:24} {:6.2f} s {:6.2f} CPU s/GiB\n", what, cost.seconds,
               cost.cpu_seconds / total() * GiB);
  }

  Processes& processes_;
  const Rank rank_;
  const Settings& settings_;
  TemporaryFolder folder_;
  const std::optional<Credentials> tls_ =
      settings_.tls ? std::optional(http_credentials("secret", processes_.own_ip())) : std::nullopt;
  HttpServer server_{{{processes_.own_ip(), 0}, "secret", {}, tls_}};
  HttpClient client_{
      {processes_.own_ip(), "secret", tls_ ? std::make_shared<Trust>(tls_->authority) : nullptr}};
  Peer self_{NodeId{std::to_string(rank_)}, "host", server_.address()};
  Disk disk_{folder_.path() / "store", 1024 * GiB};
  CaptureStore store_{self_, disk_, server_, client_};
  std::vector<Peer> peers_;
  CheckpointId id_{JobId{"job"}};
  std::vector<CapturePlacement> placements_;
};

}  // namespace
}  // namespace harrow

int main(int count, char** arguments) {
  using namespace harrow;
  if (count < 3) {
    fmt::print("usage: {} NODES CAPTURE_SIZE [copies|tls]\n", arguments[0]);
    return 2;
  }
  const std::string_view variant = count > 3 ? arguments[3] : "";
  const Settings settings{static_cast<Rank>(std::stoul(arguments[1])), parse_bytes(arguments[2]),
                          variant == "copies", variant == "tls"};
  Processes processes(settings.nodes);
  return processes.run(Seconds(300), [&](Rank rank) {
    Node node(processes, rank, settings);
    for (int i = 0; i < kCheckpoints; ++i) node.checkpoint();
    for (const std::size_t lost : {0, 1, 2}) node.restore(lost);
  }) > 0;
}
