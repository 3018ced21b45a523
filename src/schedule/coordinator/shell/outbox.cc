#include "schedule/coordinator/shell/outbox.h"

namespace harrow::schedule {

void Outbox::add(Letter letter) {
  Line& line = line_of(letter);
  const auto [place, is_new] = places_.try_emplace({letter.summons.job, letter.to.node});
  if (is_new) {
    place->second = line.insert(line.end(), std::move(letter));
    return;
  }
  Letter& older = *place->second;
  if (&line_of(older) != &line) line.splice(line.end(), line_of(older), place->second);
  letter.has_reported |= older.has_reported;
  older = std::move(letter);
}

Letter Outbox::take() {
  HARROW_CHECK(!empty());
  Line& line = joins_.empty() ? others_ : joins_;
  Letter letter = std::move(line.front());
  line.pop_front();
  places_.erase({letter.summons.job, letter.to.node});
  return letter;
}

Outbox::Line& Outbox::line_of(const Letter& letter) {
  return letter.summons.purpose == Summons::Purpose::kJoin ? joins_ : others_;
}

}  // namespace harrow::schedule
