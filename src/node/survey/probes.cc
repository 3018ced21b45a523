#include "node/survey/probes.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "ledger/rest.h"
#include "node/machine.h"
#include "node/survey/kernel_probe.h"
#include "node/survey/link_probe.h"
#include "node/survey/tunables.h"
#include "plan/memory_bound.h"
#include "tensor/blas.h"

namespace harrow::survey {
namespace {

// The links' buffers, in blocks.
constexpr Bytes kLinkBlocks = 4;

Bytes block_bytes_within(Bytes cap, unsigned threads) {
  for (Bytes block = std::bit_floor(threads * kBlockBytesPerThread); block >= kLeastBlockBytes;
       block /= 2) {
    const Bytes need = KernelProbe::memory_need(block, threads) + kLinkBlocks * block;
    if (fixed_overhead(threads) + need <= gang_allowance(cap)) return block;
  }
  throw Unavailable("{} is too little to time {} threads in", format_bytes(cap), threads);
}

Rates time_kernels_and_links(const Survey& survey, const NodeConfig& config, Transport& transport,
                             std::stop_token stop) {
  const Bytes block = block_bytes_within(config.memory_cap, config.threads);
  KernelProbe kernels(block, config.threads);
  meet(transport);
  Rates rates = kernels.measure(stop);
  meet(transport);
  const Bytes buffer = kLinkBlocks * block;
  rates.network_bytes_per_node = stream(transport, buffer, survey.link_time).bytes_per_second;
  if (getenv("SURVEY_ALL")) {
    meet(transport);
    auto t0 = Clock::now();
    double n = 0;
    for (; Clock::now() - t0 < Seconds(.1); ++n) kernels.run_block();
    const double alone = n / Seconds(Clock::now() - t0).count();
    const auto work = [&] { kernels.run_block(); };
    const auto go = [&](int mode, std::function<void()> w = {}) { meet(transport); return stream(transport, buffer, survey.link_time, w, mode); };
    const Traffic both = go(0, work), ring = go(1), lock1 = go(2), lock4 = go(5), lock4w = go(5, [&] { for (int i = 0; i < 4; ++i) work(); }), again = go(0);
    spdlog::info("SURVEY n {} flops {:.1f} mem {:.1f} run {:.2f} free {:.0f} again {:.0f} both {:.0f} kept {:.2f} ring {:.0f} lock1 {:.0f} lock4 {:.0f} lock4w {:.0f} alone {:.0f} load {:.2f}",
      transport.size(), rates.flops_per_core / 1e9, rates.memory_bytes_per_core / 1e9, rates.run_speed, rates.network_bytes_per_node / 1e6, again.bytes_per_second / 1e6, both.bytes_per_second / 1e6, both.works_per_second / alone, ring.bytes_per_second / 1e6, lock1.bytes_per_second / 1e6, lock4.bytes_per_second / 1e6, lock4w.bytes_per_second / 1e6, alone, (1 / lock4w.works_per_second - 4 / alone) * lock4.works_per_second);
  }
  return rates;
}

// 0 if the disk is full or failing, which others will notice and report.
double time_disk(Disk& disk) {
  const std::vector<std::byte> chunk(kDiskChunk, std::byte{0x5a});
  const Bytes size = std::min<Bytes>(kDiskBytes, kDiskShare * disk.available());
  try {
    File file = disk.create_scratch(size, Disk::Need::kRecomputable);
    std::filesystem::remove(file.path());
    const auto start = Clock::now();
    Bytes written = 0;
    for (; written + kDiskChunk <= size; written += kDiskChunk) file.write(written, chunk);
    file.sync();
    return written / Seconds(Clock::now() - start).count();
  } catch (const Unavailable&) {
    return 0;
  }
}

}  // namespace

Probes::Probes(const NodeConfig& config, const NodeParts& parts) : config_(config), parts_(parts) {
  serve_deferred<Survey>(parts.server, Lane::kQuick, [this](Survey survey, Responder<Rates> reply) {
    const std::lock_guard lock(mutex_);
    if (busy_.exchange(true)) throw Unavailable("it is in another survey");
    thread_ = std::jthread([this, survey = std::move(survey), reply](std::stop_token stop) {
      try {
        Rates rates = take_part(survey, stop);
        if (survey.times_disk) rates.disk_bytes_per_node = time_disk(parts_.disk);
        reply(rates);
      } catch (const std::exception& error) {
        reply.fail(error);
      }
      busy_ = false;
    });
  });
}

Rates Probes::take_part(const Survey& survey, std::stop_token stop) const {
  std::stop_source end;
  const std::stop_callback forward_stop(stop, [&] { end.request_stop(); });
  const std::jthread alarm([&](std::stop_token done) {
    if (rest(kMemberTimeout, done)) end.request_stop();
  });
  // Forming comes first, so that the others learn at once if this member declines.
  const auto transport = parts_.gang_port.form({{survey.name}, {}, survey.rank, survey.members},
                                               kFormingTimeout, end.get_token());
  const GangMemory::Hold memory = parts_.gang_memory.borrow(end);
  if (!memory) throw Unavailable("it is busy");
  const BlasMemory blas_memory;
  lower_thread_priority();
  return time_kernels_and_links(survey, config_, *transport, end.get_token());
}

}  // namespace harrow::survey
