#include "node/log.h"

#include <fmt/chrono.h>
#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace harrow {
namespace {

// Empty if it names none. An id is "j" and hexadecimal digits.
std::string_view job_named_in(std::string_view message) {
  constexpr std::string_view kLead = "job j";
  const std::size_t lead = message.find(kLead);
  if (lead == message.npos) return {};
  const std::string_view rest = message.substr(lead + kLead.size() - 1);
  return rest.substr(0, rest.find_first_not_of("0123456789abcdef", 1));
}

std::string utc_text(spdlog::log_clock::time_point time) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(spdlog::log_clock::to_time_t(whole)),
                     (time - whole) / std::chrono::milliseconds(1));
}

class JsonLines : public spdlog::formatter {
 public:
  explicit JsonLines(NodeId node) : node_(std::move(node)) {}

  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override {
    const std::string_view message(entry.payload.data(), entry.payload.size());
    nlohmann::ordered_json line{
        {"time", utc_text(entry.time)},
        {"level", fmt::to_string(spdlog::level::to_string_view(entry.level))},
        {"node", node_.value}};
    if (const std::string_view job = job_named_in(message); !job.empty()) line["job"] = job;
    line["message"] = message;
    // A message may quote input that is not UTF-8.
    out.append(line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonLines>(node_); }

 private:
  const NodeId node_;
};

// A message may quote a client, who must neither forge a line nor control a terminal.
class EscapedMessage : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& entry, const std::tm&,
              spdlog::memory_buf_t& out) override {
    const std::string_view message(entry.payload.data(), entry.payload.size());
    const auto byte_at = [&](std::size_t at) -> unsigned char {
      return at < message.size() ? message[at] : 0;
    };
    for (std::size_t at = 0; at < message.size(); ++at) {
      const bool is_wide_control = byte_at(at) == 0xc2 && (byte_at(at + 1) & 0xe0) == 0x80;
      const unsigned char code = byte_at(at += is_wide_control);
      if (is_wide_control || code < ' ' || code == 0x7f) {
        fmt::format_to(std::back_inserter(out), "\\x{:02x}", code);
      } else {
        out.push_back(message[at]);
      }
    }
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<EscapedMessage>();
  }
};

}  // namespace

void start_log(const NodeId& node, LogFormat format) {
  if (format == LogFormat::kJson) {
    spdlog::set_formatter(std::make_unique<JsonLines>(node));
  } else {
    auto formatter = std::make_unique<spdlog::pattern_formatter>();
    formatter->add_flag<EscapedMessage>('*');
    formatter->set_pattern(fmt::format("%Y-%m-%d %H:%M:%S.%e %l {} %*", node));
    spdlog::set_formatter(std::move(formatter));
  }
  spdlog::cfg::load_env_levels();
}

}  // namespace harrow
