#include "schedule/coordinator/courier.h"

#include <spdlog/spdlog.h>

#include "schedule/tunables.h"

namespace harrow::schedule {

// The threads start at first use: most nodes of a large cluster never coordinate.
Courier::Courier(const NodeParts& parts, std::function<void(const Letter&)> on_failure)
    : parts_(parts), on_failure_(std::move(on_failure)), batch_(parts.client) {}

void Courier::post(std::vector<Letter> letters) {
  if (letters.empty()) return;
  std::lock_guard lock(mutex_);
  std::ranges::move(letters, std::back_inserter(letters_));
  batch_.wake();
  if (!deliverer_.joinable()) deliverer_ = std::jthread([this](auto stop) { deliver(stop); });
}

void Courier::discard(std::vector<Discard> discards) {
  if (discards.empty()) return;
  std::lock_guard lock(mutex_);
  std::ranges::move(discards, std::back_inserter(discards_));
  discarded_.notify_one();
  if (!remover_.joinable()) {
    remover_ = std::jthread([this](auto stop) { remove_checkpoints(stop); });
  }
}

void Courier::deliver(std::stop_token stop) {
  const std::stop_callback wake_to_stop(stop, [&] { batch_.wake(); });
  std::map<HttpBatch::Tag, Letter> under_way;
  HttpBatch::Tag next_tag = 0;
  while (!stop.stop_requested()) {
    try {
      std::unique_lock lock(mutex_);
      std::vector<Letter> letters = std::exchange(letters_, {});
      lock.unlock();
      for (Letter& letter : letters) {
        const Address address = Address::parse(letter.to.address);
        batch_.start(next_tag, make_call(address, letter.summons, kCallTimeout));
        under_way[next_tag++] = std::move(letter);
      }
      const auto finished = batch_.next(std::chrono::minutes(1));
      if (!finished) continue;
      const auto letter = under_way.extract(finished->tag);
      if (!finished->result.ok()) on_failure_(letter.mapped());
    } catch (const Error& error) {
      spdlog::debug("delivering letters: {}", error.what());
    }
  }
}

void Courier::remove_checkpoints(std::stop_token stop) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!discarded_.wait(lock, stop, [&] { return !discards_.empty(); })) return;
    const Discard discard = std::move(discards_.front());
    discards_.pop_front();
    lock.unlock();
    try {
      const auto holders = peers_of(find_live_nodes(parts_.ledger, discard.holders));
      parts_.captures.remove_from(holders, discard.checkpoint);
    } catch (const Error& error) {
      spdlog::debug("a checkpoint is left for collection: {}", error.what());
    }
  }
}

}  // namespace harrow::schedule
