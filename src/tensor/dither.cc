#include "tensor/dither.h"

#include <utility>

namespace harrow {
namespace {

thread_local constinit Dither current;

}  // namespace

Dither thread_dither() {
  return current;
}

DitherScope::DitherScope(Dither dither) : before_(std::exchange(current, dither)) {}

DitherScope::~DitherScope() {
  current = before_;
}

}  // namespace harrow
