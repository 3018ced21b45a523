#include "wire/http_client.h"

#include <algorithm>
#include <atomic>
#include <cctype>
#include <deque>

#include "wire/curl_transfer.h"
#include "wire/tunables.h"

namespace harrow {
namespace {

constexpr Seconds kLongWait{3600};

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
  if (ok()) return;
  try {
    throw_http_error(status, body);
  } catch (const Error& error) {
    if (unverified) throw Untrusted("{}", error.what());
    throw;
  }
}

std::string HttpResult::error_message() const {
  try {
    check();
    return {};
  } catch (const std::exception& error) {
    return error.what();
  }
}

class HttpBatch::Driver {
 public:
  Driver(HttpClient& client, std::stop_token stop)
      : client_(client),
        set_(client.idle_sets_.take(connections_per_set())),
        stop_(std::move(stop)) {
    on_stop_.emplace(stop_, [this] { set_->wake(); });
  }

  ~Driver() {
    on_stop_.reset();
    while (!transfers.empty()) remove(transfers.begin()->first);
    client_.idle_sets_.give_back(std::move(set_));
  }

  void add(Tag tag, HttpCall call) {
    queued.emplace_back(tag, std::move(call));
    begin_queued();
  }

  void remove(Tag tag) {
    std::erase_if(queued, [&](const auto& entry) { return entry.first == tag; });
    const auto entry = transfers.find(tag);
    if (entry == transfers.end()) return;
    set_->remove(entry->second.request());
    transfers.erase(entry);
  }

  std::optional<Finished> next(Seconds patience) {
    const Clock::time_point began = Clock::now();
    while (true) {
      if (stop_.stop_requested()) throw Unavailable("the request was cancelled");
      if (auto finished = take_finished()) return finished;
      begin_queued();
      const CURLMcode code = set_->advance();
      if (code != CURLM_OK) throw Unavailable("libcurl failed: {}", curl_multi_strerror(code));
      if (auto finished = take_finished()) return finished;
      const Seconds left = std::min<Seconds>(patience - (Clock::now() - began), kLongWait);
      if (left <= Seconds(0) || woken_.exchange(false)) return std::nullopt;
      set_->wait(left);
    }
  }

  void wake() {
    woken_ = true;
    set_->wake();
  }

  std::size_t limit() const { return client_.options_.trust ? wire::kTlsCallsAtOnce : SIZE_MAX; }

  std::map<Tag, wire::CurlTransfer> transfers;
  std::deque<std::pair<Tag, HttpCall>> queued;

 private:
  long connections_per_set() const {
    return client_.options_.trust ? wire::kTlsConnectionsPerSet : wire::kConnectionsPerSet;
  }

  void begin_queued() {
    for (; !queued.empty() && transfers.size() < limit(); queued.pop_front()) {
      auto& [tag, call] = queued.front();
      const auto [entry, is_new] = transfers.try_emplace(tag, client_.options_, std::move(call));
      HARROW_CHECK(is_new);
      set_->start(entry->second.request(), &*entry);
    }
  }

  std::optional<Finished> take_finished() {
    const auto ended = set_->take_ended();
    if (!ended) return std::nullopt;
    auto& [tag, transfer] = *static_cast<decltype(transfers)::pointer>(ended->owner);
    Finished finished{tag, transfer.finish(ended->code)};
    remove(finished.tag);
    return finished;
  }

  HttpClient& client_;
  std::unique_ptr<wire::CurlConnections> set_;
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
  return in_flight() < std::min(driver_->limit(), wire::kFanOut);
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
    : options_(std::move(options)), idle_sets_(wire::kIdleConnectionSets) {}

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
