#include "store/shards/stripe_fetch.h"

#include <algorithm>
#include <cstring>
#include <deque>

#include "store/shards/shard_names.h"
#include "store/transfer/lag.h"
#include "store/tunables.h"

namespace harrow::store {
namespace {

// Takes one shard's records as they come, and puts their cells in one column of the stripes.
class ColumnWriter {
 public:
  ColumnWriter(const StripeRequest& request, std::size_t column, std::size_t shard)
      : request_(request), column_(column), shard_(shard) {}

  std::size_t shard() const { return shard_; }
  bool complete() const { return stripes_done_ * code().stripe_size() == request_.into.size(); }

  void add(std::span<const std::byte> bytes) {
    while (!bytes.empty()) {
      if (complete()) throw Corrupt("it sent more than was asked for");
      const std::span<std::byte> cell = request_.into.subspan(
          stripes_done_ * code().stripe_size() + column_ * code().cell_size(), code().cell_size());
      const std::span<std::byte> room =
          filled_ < cell.size()
              ? cell.subspan(filled_)
              : std::as_writable_bytes(std::span(&checksum_, 1)).subspan(filled_ - cell.size());
      const std::size_t count = std::min(room.size(), bytes.size());
      std::memcpy(room.data(), bytes.data(), count);
      bytes = bytes.subspan(count);
      filled_ += count;
      if (filled_ == code().record_size()) finish_record(cell);
    }
  }

 private:
  const ShardCode& code() const { return request_.code; }

  void finish_record(std::span<const std::byte> cell) {
    const std::uint64_t stripe = request_.first_stripe + stripes_done_;
    if (code().checksum_of(shard_, stripe, cell) != checksum_) {
      throw Corrupt("its shard is damaged in stripe {}", stripe);
    }
    ++stripes_done_;
    filled_ = 0;
  }

  const StripeRequest& request_;
  const std::size_t column_;
  const std::size_t shard_;
  std::uint64_t stripes_done_ = 0;
  Bytes filled_ = 0;  // Of the current record.
  Checksum checksum_ = 0;
};

// Of a holder, from best to worst.
enum class Standing { kGood, kSlow, kSuspect };

class StripeFetch {
 public:
  StripeFetch(HttpClient& client, Holders& holders, const StripeRequest& request,
              std::stop_token stop)
      : holders_(holders),
        request_(request),
        code_(request.code),
        columns_(code_.data_shards()),
        batch_(client, std::move(stop)) {}

  void run() {
    start_all();
    while (batch_.in_flight() > 0) {
      if (const auto finished = batch_.next(kSilenceCheckInterval)) {
        settle(finished->tag, finished->result);
      } else {
        replace_silent();
        replace_trickling();
      }
    }
    std::vector<std::size_t> sources;
    for (const Column& column : columns_) sources.push_back(column.writer->shard());
    code_.rebuild(sources, request_.into);
  }

 private:
  struct Column {
    std::optional<ColumnWriter> writer;
    Seconds patience = kReadPatience;
    bool in_flight = false;
  };

  const NodeId& holder(std::size_t shard) const { return request_.placement.holders[shard]; }

  Standing standing(std::size_t shard) const {
    if (holders_.suspect.contains(holder(shard))) return Standing::kSuspect;
    return holders_.slow.contains(holder(shard)) ? Standing::kSlow : Standing::kGood;
  }

  void start_all() {
    for (std::size_t shard = 0; shard < code_.shards(); ++shard) {
      if (holders_.live.contains(holder(shard))) spares_.push_back(shard);
    }
    std::ranges::stable_sort(spares_, {}, [&](std::size_t shard) { return standing(shard); });
    if (spares_.size() < columns_.size()) fail();
    // A column's own shard needs no decoding, so it is taken if it is as good as another would be.
    const Standing worst_needed = standing(spares_[columns_.size() - 1]);
    const auto trusted = [&](std::size_t shard) {
      return standing(shard) <= std::min(worst_needed, Standing::kSlow);
    };
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      if (trusted(column) && std::erase(spares_, column) > 0) start(column, column);
    }
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      if (!columns_[column].writer) start_spare(column);
    }
  }

  void start_spare(std::size_t column) {
    if (spares_.empty()) fail();
    start(column, spares_.front());
    spares_.pop_front();
  }

  void start(std::size_t column, std::size_t shard) {
    ColumnWriter& writer = columns_[column].writer.emplace(request_, column, shard);
    columns_[column].in_flight = true;
    holders_.slow.erase(holder(shard));  // Until it trickles again.
    const std::uint64_t stripes = request_.into.size() / code_.stripe_size();
    batch_.start(column, {.to = holders_.live.at(holder(shard)),
                          .target = shard_target(holder(shard), code_.name(shard)),
                          .sink = [&writer](auto bytes) { writer.add(bytes); },
                          .range = ByteRange{request_.first_stripe * code_.record_size(),
                                             stripes * code_.record_size()},
                          .timeout = kLongestTransfer});
  }

  void settle(std::size_t column, const HttpResult& result) {
    columns_[column].in_flight = false;
    const ColumnWriter& writer = *columns_[column].writer;
    if (result.ok() && writer.complete()) {
      holders_.suspect.erase(holder(writer.shard()));
      return;
    }
    blame(writer.shard(), result.ok() ? "its shard is too short" : result.error_message());
    start_spare(column);
  }

  // A silent holder may only be slow, so it becomes the last spare, and patience grows.
  void replace_silent() {
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      Column& column = columns_[i];
      if (!column.in_flight || batch_.silence(i) < column.patience) continue;
      blame(column.writer->shard(), "it is silent");
      if (2 * column.patience > kGiveUpAfter) fail();
      column.patience *= 2;
      if (!spares_.empty()) replace(i);
    }
  }

  // Later reads avoid a slow holder at no cost. The read in hand would have to start again, so it
  // changes holders only if its own is far slower.
  void replace_trickling() {
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      const Column& column = columns_[i];
      if (!column.in_flight || batch_.behind(i, kTrickleRate) < kSlowReadLoss) continue;
      holders_.slow.insert(holder(column.writer->shard()));
      const bool has_better = !spares_.empty() && standing(spares_.front()) == Standing::kGood;
      if (has_better && lag(batch_, i) >= column.patience) replace(i);
    }
  }

  void replace(std::size_t column) {
    batch_.cancel(column);
    spares_.push_back(columns_[column].writer->shard());
    start_spare(column);
  }

  void blame(std::size_t shard, std::string_view cause) {
    holders_.suspect.insert(holder(shard));
    last_error_ = fmt::format("node {}: {}", holder(shard), cause);
  }

  [[noreturn]] void fail() const {
    const ShardName name = code_.name(0);
    throw Unavailable("fewer than {} of the {} shards of capture {} of checkpoint {} answer ({})",
                      code_.data_shards(), code_.shards(), name.rank,
                      checkpoint_name(name.checkpoint), last_error_);
  }

  Holders& holders_;
  const StripeRequest& request_;
  const ShardCode& code_;
  std::vector<Column> columns_;
  std::deque<std::size_t> spares_;  // Shards not in use, best first.
  HttpBatch batch_;
  std::string last_error_ = "their holders are not live";
};

}  // namespace

void fetch_stripes(HttpClient& client, Holders& holders, const StripeRequest& request,
                   std::stop_token stop) {
  StripeFetch(client, holders, request, std::move(stop)).run();
}

}  // namespace harrow::store
