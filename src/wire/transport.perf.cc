// All-to-all between processes on this host.
//
//   wire_transport_perf MEMBERS MESSAGE_SIZE STRETCHES [mac]
#include "wire/gang.h"
#include "wire/testing/processes.h"

namespace harrow {
namespace {

constexpr Bytes kTotal = 4 * GiB;
constexpr std::uint64_t kMostRounds = 300;

struct Settings {
  Rank members;
  Bytes message_size;
  std::size_t stretches;
  bool mac;  // As in a cluster that speaks TLS.
};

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
  HttpServerOptions options{{processes.own_ip(), 0}, "secret"};
  if (settings.mac) options.credentials = http_credentials("secret", processes.own_ip());
  HttpServer server(options);
  GangPort port(server);
  server.start();
  const GangSpec spec{JobId{"job"}, Epoch{1}, rank, processes.share(server.address())};

  std::vector<std::byte> memory(2 * settings.members * settings.message_size);
  std::unique_ptr<Transport> transport;
  const auto forming = processes.measure([&] { transport = port.form(spec, Seconds(60)); });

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
  if (count < 4) {
    fmt::print("usage: {} MEMBERS MESSAGE_SIZE STRETCHES [mac]\n", arguments[0]);
    return 2;
  }
  const Settings settings{static_cast<Rank>(std::stoul(arguments[1])), parse_bytes(arguments[2]),
                          std::stoul(arguments[3]), count > 4};
  Processes processes(settings.members);
  return processes.run(Seconds(60), [&](Rank rank) { run_member(processes, rank, settings); }) > 0;
}
