// All-to-all between processes on this host.
//
//   wire_transport_perf tcp|gloo MEMBERS MESSAGE_SIZE STRETCHES [junk|stray|stranger]
//
// `junk` and `stray` first write bytes that do not belong into member 0's links. `stranger`
// connects to every listening port, and writes junk, before the gang forms.
#include <sys/socket.h>

#include <algorithm>
#include <random>

#include "wire/gang.h"
#include "wire/gloo_transport.h"
#include "wire/testing/processes.h"

namespace harrow {
namespace {

constexpr Bytes kTotal = 4 * GiB;
constexpr std::uint64_t kMostRounds = 300;

struct Settings {
  std::string kind;
  Rank members;
  Bytes message_size;
  std::size_t stretches;
  std::string attack;
};

void write_junk(int descriptor) {
  std::array<std::uint32_t, 64> junk;
  std::ranges::generate(junk, std::minstd_rand(std::random_device()()));
  ::send(descriptor, junk.data(), sizeof junk, MSG_NOSIGNAL);
}

// A well-formed Gloo header: 8 bytes of data for a receive that nobody posted.
void write_stray_message(int descriptor) {
  const std::uint64_t message[] = {56, 1, 99, 0, 8, 0, 0};
  ::send(descriptor, message, sizeof message, MSG_NOSIGNAL);
}

void intrude(const std::string& own_ip, const Address& address) {
  static std::vector<Socket> held;
  held.push_back(Socket::connect(own_ip, address));
  held.back().wait(Direction::kOut, Seconds(1));
  write_junk(held.back().descriptor());
}

std::unique_ptr<Transport> form_on_gloo(Processes& processes, Rank rank, const Settings& settings) {
  const auto rendezvous = [&](wire::GlooAddresses own) {
    for (const auto& bytes : own) {
      if (bytes.empty() || settings.attack != "stranger") continue;
      const auto port =
          static_cast<std::uint16_t>(std::uint8_t(bytes[2]) << 8 | std::uint8_t(bytes[3]));
      intrude(processes.own_ip(), {processes.own_ip(), port});
    }
    wire::GlooAddresses theirs;
    for (const auto& all : processes.share(own)) theirs.push_back(all[rank]);
    return theirs;
  };
  return wire::make_gloo_transport(rank, settings.members, processes.own_ip(), 1, rendezvous);
}

Transport::Buffers cut(std::span<std::byte> message, std::size_t stretches) {
  Transport::Buffers buffers;
  for (; stretches > 0; --stretches) {
    buffers.push_back(message.first(message.size() / stretches));
    message = message.subspan(buffers.back().size());
  }
  return buffers;
}

void exchange(Transport& transport, const Settings& settings, std::span<std::byte> memory) {
  const auto message = [&](std::size_t index) {
    return cut(memory.subspan(index * settings.message_size, settings.message_size),
               settings.stretches);
  };
  const Rank size = transport.size();
  for (Rank step = 1; step < size; ++step) {
    transport.receive((transport.rank() + size - step) % size, message(2 * step), 0);
    transport.send((transport.rank() + step) % size, message(2 * step + 1), 0);
  }
  for (std::size_t left = 2 * (size - 1); left > 0;) left -= transport.wait().size();
}

void run_member(Processes& processes, Rank rank, const Settings& settings) {
  HttpServer server({{processes.own_ip(), 0}, "secret"});
  GangPort port(server);
  server.start();
  const GangSpec spec{JobId{"job"}, Epoch{1}, rank, processes.share(server.address())};
  if (settings.attack == "stranger") intrude(processes.own_ip(), server.address());

  std::vector<std::byte> memory(2 * settings.members * settings.message_size);
  std::unique_ptr<Transport> transport;
  const auto forming = processes.measure([&] {
    transport = settings.kind == "gloo" ? form_on_gloo(processes, rank, settings)
                                        : port.form(spec, Seconds(60));
  });
  if ((settings.attack == "junk" || settings.attack == "stray") && rank == 0) {
    for (int descriptor = 3; descriptor < 1024; ++descriptor) {
      sockaddr_storage peer;
      socklen_t size = sizeof peer;
      const bool connected = ::getpeername(descriptor, (sockaddr*)&peer, &size) == 0;
      if (!connected || peer.ss_family != AF_INET) continue;
      settings.attack == "junk" ? write_junk(descriptor) : write_stray_message(descriptor);
    }
  }

  const Bytes round_bytes = settings.message_size * settings.members * (settings.members - 1);
  const std::uint64_t rounds = std::min(divide_up(kTotal, round_bytes), kMostRounds);
  const auto cost = processes.measure([&] {
    for (std::uint64_t round = 0; round < rounds; ++round) exchange(*transport, settings, memory);
  });
  const double gigabytes = rounds * round_bytes / 1e9;
  if (rank == 0) {
    fmt::print("formed in {:.3f} s; {:.2f} GB/s, {:.2f} CPU s/GB, {:.2f} ms a round\n",
               forming.seconds, gigabytes / cost.seconds, cost.cpu_seconds / gigabytes,
               1e3 * cost.seconds / rounds);
  }
  server.stop();
}

}  // namespace
}  // namespace harrow

int main(int count, char** arguments) {
  using namespace harrow;
  if (count < 5) {
    fmt::print("usage: {} tcp|gloo MEMBERS MESSAGE_SIZE STRETCHES [junk|stray|stranger]\n",
               arguments[0]);
    return 2;
  }
  const Settings settings{arguments[1], static_cast<Rank>(std::stoul(arguments[2])),
                          parse_bytes(arguments[3]), std::stoul(arguments[4]),
                          count > 5 ? arguments[5] : ""};
  Processes processes(settings.members);
  const Rank crashed = processes.run(Seconds(count > 5 ? 5 : 60), [&](Rank rank) {
    try {
      run_member(processes, rank, settings);
    } catch (const std::exception& error) {
      fmt::print("member {} left in good order: {:.120}\n", rank, error.what());
    }
  });
  if (crashed > 0) fmt::print("{} members crashed or hung\n", crashed);
}
