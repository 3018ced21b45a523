#include "base/seats/seat.h"

#include <algorithm>

#include "base/cores.h"

namespace harrow::seats {
namespace {

thread_local Seat* own_seat = nullptr;

}  // namespace

Seat::Seat(Table* table) : table_(table) {
  if (!table_) return;
  own_seat = this;
  sit(::sched_getcpu());
}

Seat::~Seat() {
  rise();
  own_seat = nullptr;
}

void Seat::sit(unsigned core) {
  if (entry_ && entry_->core == core && entry_->counts_at(now())) return;
  rise();
  entry_ = table_->enter(core, now());
}

void Seat::rise() {
  if (entry_) table_->leave(*entry_, now());
  entry_.reset();
}

// The new core is entered first, so that others do not choose it meanwhile.
void Seat::move_to(unsigned core) {
  const std::vector<unsigned> allowed = allowed_cores();
  if (!std::ranges::binary_search(allowed, core)) return;
  sit(core);
  bind_thread({&core, 1});
  bind_thread(allowed);
}

Away::Away() {
  if (own_seat) own_seat->rise();
}

Away::~Away() {
  if (own_seat) own_seat->sit(::sched_getcpu());
}

void move_if_crowded() {
  if (!own_seat) return;
  const unsigned core = ::sched_getcpu();
  own_seat->sit(core);
  const auto better = own_seat->table_->better_core(core, cores_near(core), now());
  if (better) own_seat->move_to(*better);
}

}  // namespace harrow::seats
