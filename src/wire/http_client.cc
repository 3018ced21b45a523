#include "wire/http_client.h"

#include <algorithm>
#include <atomic>
#include <cctype>
#include <cmath>
#include <deque>
#include <mutex>

#include "wire/curl_transfer.h"
#include "wire/tunables.h"

namespace harrow {
namespace {

constexpr Seconds kLongWait{3600};

// libcurl's "multi" handle: it drives requests, and keeps their connections afterwards.
using ConnectionSet = std::unique_ptr<CURLM, CURLMcode (*)(CURLM*)>;

}  // namespace

BodySource BodySource::from_file(const Path& path) {
  const auto file = std::make_shared<File>(File::open(path));
  return {file->size(),
          [file](Bytes offset, std::span<std::byte> into) { file->read(offset, into); }};
}

BodySink sink_to_file(const Path& path) {
  return [file = std::make_shared<File>(File::create(path)),
          written = Bytes{0}](std::span<const std::byte> bytes) mutable {
    file->write(written, bytes);
    written += bytes.size();
  };
}

void HttpResult::check() const {
  if (failure) std::rethrow_exception(failure);
  if (!ok()) throw_http_error(status, body);
}

std::string HttpResult::error_message() const {
  try {
    check();
    return {};
  } catch (const std::exception& error) {
    return error.what();
  }
}

// libcurl cannot share connections between threads, so each batch borrows a whole set.
class HttpClient::Connections {
 public:
  explicit Connections(long per_set) : per_set_(per_set) {}

  ConnectionSet borrow() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) return create();
    ConnectionSet set = std::move(idle_.back());
    idle_.pop_back();
    return set;
  }

  void give_back(ConnectionSet set) {
    const std::lock_guard lock(mutex_);
    if (idle_.size() < wire::kIdleConnectionSets) idle_.push_back(std::move(set));
  }

 private:
  ConnectionSet create() const {
    static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
    ConnectionSet set(curl_multi_init(), curl_multi_cleanup);
    if (initialised != CURLE_OK || !set) throw Unavailable("libcurl cannot start");
    curl_multi_setopt(set.get(), CURLMOPT_MAXCONNECTS, per_set_);
    return set;
  }

  const long per_set_;
  std::mutex mutex_;
  std::vector<ConnectionSet> idle_;
};

class HttpBatch::Driver {
 public:
  Driver(HttpClient& client, std::stop_token stop)
      : client_(client), set_(client.connections_->borrow()), stop_(std::move(stop)) {
    on_stop_.emplace(stop_, [this] { curl_multi_wakeup(set_.get()); });
  }

  ~Driver() {
    on_stop_.reset();
    while (!transfers.empty()) remove(transfers.begin()->first);
    client_.connections_->give_back(std::move(set_));
  }

  void add(Tag tag, HttpCall call) {
    queued.emplace_back(tag, std::move(call));
    begin_queued();
  }

  void remove(Tag tag) {
    std::erase_if(queued, [&](const auto& entry) { return entry.first == tag; });
    const auto entry = transfers.find(tag);
    if (entry == transfers.end()) return;
    curl_multi_remove_handle(set_.get(), entry->second.handle());
    transfers.erase(entry);
  }

  std::optional<Finished> next(Seconds patience) {
    const Clock::time_point began = Clock::now();
    while (true) {
      if (stop_.stop_requested()) throw Unavailable("the request was cancelled");
      if (auto finished = take_finished()) return finished;
      begin_queued();
      int running = 0;
      const CURLMcode code = curl_multi_perform(set_.get(), &running);
      if (code != CURLM_OK) throw Unavailable("libcurl failed: {}", curl_multi_strerror(code));
      if (auto finished = take_finished()) return finished;
      const Seconds left = std::min<Seconds>(patience - (Clock::now() - began), kLongWait);
      if (left <= Seconds(0) || woken_.exchange(false)) return std::nullopt;
      curl_multi_poll(set_.get(), nullptr, 0, std::ceil(left.count() * 1000), nullptr);
    }
  }

  void wake() {
    woken_ = true;
    curl_multi_wakeup(set_.get());
  }

  std::size_t limit() const { return client_.options_.trust ? wire::kTlsCallsAtOnce : SIZE_MAX; }

  std::map<Tag, wire::CurlTransfer> transfers;
  std::deque<std::pair<Tag, HttpCall>> queued;

 private:
  void begin_queued() {
    for (; !queued.empty() && transfers.size() < limit(); queued.pop_front()) {
      auto& [tag, call] = queued.front();
      const auto [entry, is_new] = transfers.try_emplace(tag, client_.options_, std::move(call));
      HARROW_CHECK(is_new);
      curl_easy_setopt(entry->second.handle(), CURLOPT_PRIVATE, &entry->first);
      curl_multi_add_handle(set_.get(), entry->second.handle());
    }
  }

  std::optional<Finished> take_finished() {
    int queued = 0;
    const CURLMsg* message = curl_multi_info_read(set_.get(), &queued);
    if (!message) return std::nullopt;
    const Tag* tag = nullptr;
    curl_easy_getinfo(message->easy_handle, CURLINFO_PRIVATE, &tag);
    Finished finished{*tag, transfers.at(*tag).finish(message->data.result)};
    remove(finished.tag);
    return finished;
  }

  HttpClient& client_;
  ConnectionSet set_;
  std::atomic<bool> woken_ = false;
  std::stop_token stop_;
  std::optional<std::stop_callback<std::function<void()>>> on_stop_;
};

HttpBatch::HttpBatch(HttpClient& client, std::stop_token stop)
    : driver_(std::make_unique<Driver>(client, std::move(stop))) {}

HttpBatch::~HttpBatch() = default;

void HttpBatch::start(Tag tag, HttpCall call) {
  driver_->add(tag, std::move(call));
}

void HttpBatch::cancel(Tag tag) {
  driver_->remove(tag);
}

std::size_t HttpBatch::in_flight() const {
  return driver_->transfers.size() + driver_->queued.size();
}

bool HttpBatch::has_room() const {
  return in_flight() < driver_->limit();
}

Seconds HttpBatch::silence(Tag tag) const {
  const auto begun = driver_->transfers.find(tag);
  return begun == driver_->transfers.end() ? Seconds(0) : begun->second.silence();
}

Seconds HttpBatch::behind(Tag tag, double rate) const {
  const auto begun = driver_->transfers.find(tag);
  return begun == driver_->transfers.end() ? Seconds(0) : begun->second.behind(rate);
}

std::optional<HttpBatch::Finished> HttpBatch::next(Seconds patience) {
  return driver_->next(patience);
}

void HttpBatch::wake() {
  driver_->wake();
}

HttpClient::HttpClient(HttpClientOptions options)
    : options_(std::move(options)),
      connections_(std::make_unique<Connections>(options_.trust ? wire::kTlsConnectionsPerSet
                                                                : wire::kConnectionsPerSet)) {}

HttpClient::~HttpClient() = default;

HttpResult HttpClient::send(HttpCall call, std::stop_token stop) {
  const auto the_call = [&](std::size_t) { return std::move(call); };
  HttpResult result = std::move(send_all(1, the_call, std::move(stop)).front());
  if (result.failure) std::rethrow_exception(result.failure);
  return result;
}

std::vector<HttpResult> HttpClient::send_all(std::size_t count,
                                             const std::function<HttpCall(std::size_t)>& make_call,
                                             std::stop_token stop) {
  std::vector<HttpResult> results(count);
  HttpBatch batch(*this, std::move(stop));
  for (std::size_t started = 0; started < count || batch.in_flight() > 0;) {
    for (; started < count && batch.in_flight() < wire::kFanOut; ++started) {
      batch.start(started, make_call(started));
    }
    if (auto finished = batch.next(kLongWait)) results[finished->tag] = std::move(finished->result);
  }
  return results;
}

std::string url_escape(std::string_view text) {
  std::string escaped;
  for (const unsigned char letter : text) {
    const bool plain = std::isalnum(letter) || letter == '-' || letter == '_';
    escaped += plain ? std::string(1, letter) : fmt::format("%{:02X}", letter);
  }
  return escaped;
}

}  // namespace harrow
