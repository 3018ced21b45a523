#include "node/survey/probes.h"

#include <pthread.h>

#include <atomic>
#include <cmath>
#include <deque>

#include "base/machine/machine.h"
#include "base/priority.h"
#include "base/rest.h"
#include "base/start_thread.h"
#include "node/survey/kernel_probe.h"
#include "node/survey/link_probe.h"
#include "node/survey/tunables.h"
#include "plan/memory_bound.h"

namespace harrow::survey {
namespace {

// The links' buffers, in blocks for each thread.
constexpr Bytes kLinkBlocks = 4;

Bytes block_bytes_within(Bytes cap, unsigned threads) {
  for (Bytes block = kBlockBytesPerThread; block >= kLeastBlockBytes; block /= 2) {
    const Bytes need = KernelProbe::memory_need(block) + kTurnsAtOnce * kLinkBlocks * block;
    if (fixed_overhead(threads) + threads * need <= gang_allowance(cap)) return block;
  }
  throw Unavailable("{} is too little to time {} threads in", format_bytes(cap), threads);
}

// A probe for each of the node's threads.
class Kernels {
 public:
  Kernels(Bytes block, unsigned threads, std::stop_token stop) : workers_(threads) {
    while (probes_.size() < threads) probes_.emplace_back(block, stop);
  }

  Rates measure() {
    std::vector<Rates> rates(probes_.size());
    workers_.for_each(probes_.size(), [&](std::uint64_t i) { rates[i] = probes_[i].measure(); });
    return quantile_of(rates, 0.5);
  }

  // Once measured.
  Seconds run_time() const {
    Seconds all{};
    for (const KernelProbe& probe : probes_) all += probe.run_time();
    return all / probes_.size();
  }

  // So many for each thread. As in a phase, a thread that is held up leaves its share to others.
  void run_blocks(std::int64_t count) {
    std::atomic<std::int64_t> left = count * std::ssize(probes_);
    workers_.for_each(probes_.size(), [&](std::uint64_t i) {
      while (left-- > 0) probes_[i].run_block();
    });
  }

 private:
  std::deque<KernelProbe> probes_;
  Workers workers_;
};

// Computes for about as long as the traffic alone takes, and sees how much of that is hidden.
double measure_load(LinkProbe& links, Kernels& kernels, Seconds turn_alone, Seconds duration) {
  const double runs_per_turn = std::ceil(turn_alone / kernels.run_time());
  const Seconds turn = links.time_turns(duration, [&] { kernels.run_blocks(runs_per_turn); });
  return std::max((turn - runs_per_turn * kernels.run_time()) / turn_alone, kLeastLoad);
}

Rates time_kernels_and_links(const Survey& survey, const NodeConfig& config, Transport& transport,
                             std::stop_token stop) {
  const Bytes block = block_bytes_within(config.memory_cap, config.threads);
  Kernels kernels(block, config.threads, stop);
  LinkProbe links(transport, config.threads * kLinkBlocks * block,
                  config.memory_cap / kCapPerRound);
  links.meet();
  Rates rates = kernels.measure();
  links.time_turns(survey.link_time / 2);  // Opens TCP's windows.
  const Seconds turn = links.time_turns(survey.link_time);
  const bool is_between_hosts = survey.meeting_time > Seconds{};
  rates.network_bytes_per_node =
      is_between_hosts ? links.own_rate() : links.bytes_per_turn() / turn.count();
  rates.network_bytes_per_link = links.time_single_links();
  links.meet();
  rates.network_load =
      std::min(measure_load(links, kernels, turn, survey.link_time), survey.most_load);
  if (is_between_hosts) {
    const Seconds meeting = links.time_meetings(survey.meeting_time);
    rates.network_messages_per_node = (transport.size() - 1) / meeting.count();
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
    // Backwards, since a file that is written in order is paced.
    for (; written + kDiskChunk <= size; written += kDiskChunk) {
      file.write(size - written - kDiskChunk, chunk);
    }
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
    thread_ = start_thread([this, survey = std::move(survey), reply](std::stop_token stop) {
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
  const GangSpec spec{{survey.name},  {}, survey.rank, survey.members, config_.memory_cap,
                      config_.threads};
  const auto transport = parts_.gang_port.form(spec, kFormingTimeout, end.get_token());
  const Bytes all = parts_.gang_memory.size();
  const auto memory = parts_.gang_memory.borrow(all, all, end);
  if (!memory) throw Unavailable("it is busy");
  pthread_setname_np(pthread_self(), "survey");
  step_back_to(Priority::kPlanning);
  return time_kernels_and_links(survey, config_, *transport, end.get_token());
}

}  // namespace harrow::survey
