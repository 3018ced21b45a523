#include "library/interface.h"

#include <sys/mman.h>

#include "library/call.h"

using harrow::library::Call;

Call* harrow_start(const char* options, const char* machine, const char* headers,
                   const std::uint64_t* places) noexcept try {
  return new Call({options, machine, headers, places});
} catch (const std::exception&) {
  return nullptr;
}

int harrow_wait(Call* call, double seconds) noexcept {
  if (call->wait(harrow::Seconds(seconds))) return static_cast<int>(call->code());
  return call->is_searching() ? -2 : -1;
}

const char* harrow_report(Call* call) noexcept {
  return call->report().c_str();
}

int harrow_read(Call* call, void* into, std::uint64_t size) noexcept {
  call->read({static_cast<std::byte*>(into), size});
  return static_cast<int>(call->code());
}

void* harrow_take(Call* call, std::uint64_t* size) noexcept try {
  const std::span<std::byte> memory = call->take();
  *size = memory.size();
  return memory.data();
} catch (const std::exception&) {
  return nullptr;
}

void harrow_free(void* memory, std::uint64_t size) noexcept {
  ::munmap(memory, size);
}

void harrow_end(Call* call) noexcept {
  delete call;
}

void harrow_rest() noexcept {
  harrow::library::CallThread::end_idle_ones();
}

void harrow_stop(Call* call) noexcept {
  call->stop();
}
