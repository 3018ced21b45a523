// All-to-all between processes on this host.
//
//   wire_transport_perf MEMBERS MESSAGE_SIZE STRETCHES THREADS [host|encrypted|plain]
//
// `plain` is the yardstick: the same bytes between two processes through bare sockets, with no
// seal. It has THREADS connections, and a thread for each direction of each.
#include <fcntl.h>

#include <thread>

#include "wire/gang.h"
#include "wire/testing/processes.h"

namespace harrow {
namespace {

constexpr Bytes kTotal = 32 * GiB;
constexpr std::uint64_t kMostRounds = 300;

struct Settings {
  Rank members;
  Bytes message_size;
  std::size_t stretches;
  unsigned threads;
  std::string_view kind;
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

void measure_rounds(Processes& processes, Rank rank, const Settings& settings,
                    const std::function<void()>& round) {
  const Bytes round_bytes = settings.message_size * settings.members * (settings.members - 1);
  const std::uint64_t rounds = std::min(divide_up(kTotal, round_bytes), kMostRounds);
  const auto cost = processes.measure([&] {
    for (std::uint64_t done = 0; done < rounds; ++done) round();
  });
  const double gigabytes = rounds * round_bytes / 1e9;
  if (rank > 0) return;
  fmt::print("{:.2f} GB/s, {:.2f} CPU s/GB, {:.2f} ms a round\n", gigabytes / cost.seconds,
             cost.cpu_seconds / gigabytes, 1e3 * cost.seconds / rounds);
}

std::vector<Socket> connect_plainly(Processes& processes, Rank rank, unsigned count) {
  Socket listener = Socket::listen({processes.own_ip(), 0});
  const Address first = processes.share(Address{processes.own_ip(), listener.local_port()}).front();
  std::vector<Socket> sockets;
  while (sockets.size() < count) {
    if (rank == 0) listener.wait(Direction::kIn, Seconds(60));
    sockets.push_back(rank == 0 ? listener.accept().value()
                                : Socket::connect(processes.own_ip(), first));
    ::fcntl(sockets.back().descriptor(), F_SETFL, 0);  // Blocking.
    processes.meet();
  }
  return sockets;
}

void run_plain_member(Processes& processes, Rank rank, const Settings& settings) {
  std::vector<Socket> sockets = connect_plainly(processes, rank, settings.threads);
  std::vector<std::byte> memory(2 * settings.message_size);
  const Transport::Buffers parts = cut(memory, 2 * settings.threads);
  const auto move_part = [&](std::size_t number) {
    Socket& socket = sockets[number / 2];
    for (std::span<std::byte> rest = parts[number]; !rest.empty();) {
      rest = rest.subspan(number % 2 == 0 ? socket.write(rest) : socket.read(rest));
    }
  };
  measure_rounds(processes, rank, settings, [&] {
    std::vector<std::jthread> threads;
    for (std::size_t part = 0; part < parts.size(); ++part) threads.emplace_back(move_part, part);
  });
}

void run_member(Processes& processes, Rank rank, const Settings& settings) {
  HttpServerOptions options{{processes.own_ip(), 0}, "secret"};
  if (settings.kind == "encrypted")
    options.credentials = http_credentials("secret", processes.own_ip());
  HttpServer server(options);
  GangPort port(server, {.host = settings.kind == "host" ? "host" : ""});
  server.start();
  const GangSpec spec{JobId{"job"},    Epoch{1}, rank, processes.share(server.address()), 0,
                      settings.threads};

  std::vector<std::byte> memory(2 * settings.members * settings.message_size);
  std::unique_ptr<Transport> transport;
  const auto forming = processes.measure([&] { transport = port.form(spec, Seconds(60)); });
  if (rank == 0) fmt::print("formed in {:.3f} s; ", forming.seconds);
  measure_rounds(processes, rank, settings, [&] { exchange(*transport, settings, memory); });
  server.stop();
}

}  // namespace
}  // namespace harrow

int main(int count, char** arguments) {
  using namespace harrow;
  if (count < 5) {
    fmt::print("usage: {} MEMBERS MESSAGE_SIZE STRETCHES THREADS [host|encrypted|plain]\n",
               arguments[0]);
    return 2;
  }
  const Settings settings{static_cast<Rank>(std::stoul(arguments[1])), parse_bytes(arguments[2]),
                          std::stoul(arguments[3]), static_cast<unsigned>(std::stoul(arguments[4])),
                          count > 5 ? arguments[5] : ""};
  Processes processes(settings.members);
  const auto run = settings.kind == "plain" ? run_plain_member : run_member;
  return processes.run(Seconds(60), [&](Rank rank) { run(processes, rank, settings); }) > 0;
}
