// Times a member's links while all members stream to each other, as in an exchange.
#pragma once

#include <functional>

#include "base/units.h"
#include "wire/transport.h"

namespace harrow::survey {

struct Traffic {
  double bytes_per_second = 0;  // The mean of both ways.
  double works_per_second = 0;
};

// Every member calls these in the same order. They throw GangBroken.

// Returns once all have called it.
void meet(Transport& transport);

// Streams through `buffer_bytes` of memory for twice `duration`, and times the second half.
// Meanwhile it calls `work`, if there is any, again and again.
Traffic stream(Transport& transport, Bytes buffer_bytes, Seconds duration,
               const std::function<void()>& work = {}, int mode = 0);

}  // namespace harrow::survey
