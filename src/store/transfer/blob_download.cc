#include "store/transfer/blob_download.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "store/folders.h"
#include "store/roll_call.h"
#include "store/transfer/lag.h"
#include "store/tunables.h"
#include "wire/call.h"

namespace harrow::store {
namespace {

// A copy on its way in.
class Arrival {
 public:
  Arrival(Disk& disk, const Blob& blob, Disk::Need need)
      : blob_(blob), file_(disk.create_scratch(blob.size, need)), discarder_(file_.path()) {}

  void add(std::span<const std::byte> bytes) {
    const Bytes offset = std::exchange(size_, size_ + bytes.size());
    if (size_ > blob_.size) throw Corrupt("the copy is too long");
    file_.write(offset, bytes);
    digest_.add(bytes);
  }

  bool too_long() const { return size_ > blob_.size; }
  bool good() { return size_ == blob_.size && digest_.finish() == blob_.digest; }

  // A link, since a rename could replace a synced copy with this unsynced one.
  void install(const Path& path) const {
    make_folder(path.parent_path());
    std::error_code error;
    std::filesystem::create_hard_link(file_.path(), path, error);
    if (error && error != std::errc::file_exists) {
      throw Unavailable("cannot create {}: {}", path.string(), error.message());
    }
  }

 private:
  const Blob& blob_;
  File file_;
  Discarder discarder_;
  DigestStream digest_;
  Bytes size_ = 0;
};

class Download {
 public:
  Download(HttpClient& client, Disk& disk, Downloads& downloads, const Blob& blob,
           const BlobSources& sources, std::stop_token stop, Disk::Need need)
      : client_(client),
        disk_(disk),
        need_(need),
        blob_(blob),
        sources_(sources.in_order),
        has_relay_(sources.first_is_relay),
        stop_(stop),
        moved_at_(downloads.add(blob)),
        batch_(client, stop) {}

  void run(const Path& path) {
    while (true) {
      if (next_source_ < sources_.size() && lag() > kReadPatience) start(next_source_++);
      if (silence() > kGiveUpAfter) fail(arrivals_.empty() ? last_error_ : "some are silent");
      if (silence() > kOutOfReachAfter && !roll_called_) check_reach();
      const auto finished = batch_.next(kSilenceCheckInterval);
      if (finished && settle(*finished, path)) return;
    }
  }

 private:
  Seconds silence() const { return least_silence(batch_, std::views::keys(arrivals_)); }
  Seconds lag() const { return least_lag(batch_, std::views::keys(arrivals_)); }

  // Holders with busy disks are worth the whole wait. Being cut off from all of them is not.
  void check_reach() {
    roll_called_ = true;
    if (call_roll(client_, sources_, stop_).present.empty()) fail("none answers a roll call");
  }

  [[noreturn]] void fail(std::string_view cause) const {
    throw Unavailable("none of {} nodes gave a good copy of the {} file {:.12} of job {} ({})",
                      sources_.size(), format_bytes(blob_.size), blob_.digest.hex(), blob_.job,
                      cause);
  }

  void start(std::size_t source) {
    Arrival& arrival = arrivals_.try_emplace(source, disk_, blob_, need_).first->second;
    const auto sink = [this, &arrival](auto bytes) {
      arrival.add(bytes);
      *moved_at_ = Clock::now();
    };
    batch_.start(source, {.to = sources_[source].address,
                          .target = blob_target(sources_[source].id, blob_),
                          .sink = sink,
                          .timeout = kLongestTransfer});
  }

  // Pauses, and has it asked again, unless it has taken too long.
  void await_relay() {
    const Seconds waited = Clock::now() - began_;
    if (waited > kRelayPatience + kRelayDiskTimes * disk_time(blob_.size)) return;
    if (waited >= kLongestRelayPause) ask_relay();
    const Seconds patience = relay_is_fetching_ ? kFetchingRelayPatience : kRelayPatience;
    if (Clock::now() - moved_at_->load() > patience) return;
    std::this_thread::sleep_for(std::clamp(waited / 4, kLeastRelayPause, kLongestRelayPause));
    next_source_ = 0;
  }

  void ask_relay() {
    const Clock::time_point asked_at = Clock::now();
    const auto answers =
        call_all(client_, {sources_[0].address}, AskRelay{blob_}, {kRelayPatience, stop_});
    const std::optional<Seconds> idle = answers.front().reply.value_or(std::nullopt);
    if (!idle) return;
    relay_is_fetching_ = true;
    *moved_at_ =
        std::max(moved_at_->load(), asked_at - std::chrono::duration_cast<Clock::duration>(*idle));
  }

  // Whether that has left a good copy at `path`.
  bool settle(const HttpBatch::Finished& finished, const Path& path) {
    const auto entry = arrivals_.extract(finished.tag);
    Arrival& arrival = entry.mapped();
    const Peer& source = sources_[finished.tag];
    if (finished.result.ok() && arrival.good()) {
      arrival.install(path);
      if (blob_.size >= kLoggedDownload) {
        spdlog::info("job {}: fetched {} from node {}", blob_.job, format_bytes(blob_.size),
                     source.id);
      }
      return true;
    }
    if (finished.result.status == kNotHere && has_relay_ && next_source_ == 1) await_relay();
    const bool damaged = finished.result.ok() || arrival.too_long();
    last_error_ = fmt::format("node {}: {}", source.id,
                              damaged ? "its copy is damaged" : finished.result.error_message());
    if (damaged) {
      call_all(client_, {source.address}, ConfirmBlob{source.id, blob_}, {kCourtesyTimeout});
    }
    return false;
  }

  HttpClient& client_;
  Disk& disk_;
  const Disk::Need need_;
  const Blob& blob_;
  const std::vector<Peer>& sources_;
  const bool has_relay_;
  const std::stop_token stop_;
  const std::shared_ptr<Downloads::MovedAt> moved_at_;
  bool relay_is_fetching_ = false;
  const Clock::time_point began_ = Clock::now();
  std::size_t next_source_ = 0;
  bool roll_called_ = false;
  std::map<std::size_t, Arrival> arrivals_;  // By source.
  HttpBatch batch_;
  std::string last_error_ = "no holder is live";
};

}  // namespace

std::shared_ptr<Downloads::MovedAt> Downloads::add(const Blob& blob) {
  const std::lock_guard lock(mutex_);
  std::erase_if(listed_, [](const auto& one) { return one.second.expired(); });
  const auto moved_at = std::make_shared<MovedAt>(Clock::now());
  listed_.emplace(blob, moved_at);
  return moved_at;
}

std::optional<Seconds> Downloads::idle_time(const Blob& blob) {
  const std::lock_guard lock(mutex_);
  std::optional<Seconds> least;
  for (auto [one, end] = listed_.equal_range(blob); one != end; ++one) {
    const std::shared_ptr<MovedAt> moved_at = one->second.lock();
    if (!moved_at) continue;
    const Clock::time_point then = *moved_at;
    least = std::min<Seconds>(least.value_or(Seconds::max()), Clock::now() - then);
  }
  return least;
}

std::string blob_target(const NodeId& node, const Blob& blob) {
  return fmt::format("/cluster/nodes/{}/blobs/{}/{}", url_escape(node.value),
                     checked_name(blob.job), blob.digest.hex());
}

void download(HttpClient& client, Disk& disk, Downloads& downloads, const Blob& blob,
              const BlobSources& sources, const Path& path, std::stop_token stop, Disk::Need need) {
  Download(client, disk, downloads, blob, sources, std::move(stop), need).run(path);
}

// A slow holder is waited for only if none is quick.
void download_piece(HttpClient& client, const Blob& blob, std::vector<Peer>& holders, Bytes offset,
                    std::span<std::byte> into, std::stop_token stop) {
  for (std::size_t attempt = 0; attempt < 2 * holders.size(); ++attempt) {
    try {
      const HttpResult piece =
          client.send({.to = holders.front().address,
                       .target = blob_target(holders.front().id, blob),
                       .range = ByteRange{offset, into.size()},
                       .timeout = attempt < holders.size() ? kReadPatience : kOutOfReachAfter},
                      stop);
      piece.check();
      if (piece.body.size() != into.size()) throw Corrupt("the copy is too short");
      return void(std::ranges::copy(bytes_of(piece.body), into.begin()));
    } catch (const Error& error) {
      spdlog::debug("node {} gave no piece of a file: {}", holders.front().id, error.what());
    }
    std::ranges::rotate(holders, holders.begin() + 1);
  }
  throw Unavailable("none of {} nodes gave a piece of a file of job {}", holders.size(), blob.job);
}

}  // namespace harrow::store
