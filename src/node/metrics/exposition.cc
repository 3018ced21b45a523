#include "node/metrics/exposition.h"

namespace harrow {

void Exposition::add(std::string_view name, std::string_view help, double value) {
  describe(name, help);
  text_ += fmt::format("harrow_{} {}\n", name, value);
}

void Exposition::add(std::string_view name, std::string_view help, std::string_view label,
                     const std::map<std::string, double>& values) {
  describe(name, help);
  for (const auto& [word, value] : values) {
    text_ += fmt::format("harrow_{}{{{}=\"{}\"}} {}\n", name, label, word, value);
  }
}

HttpResponse Exposition::finish() {
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = std::move(text_)};
}

void Exposition::describe(std::string_view name, std::string_view help) {
  text_ += fmt::format("# HELP harrow_{0} {1}\n# TYPE harrow_{0} {2}\n", name, help,
                       name.ends_with("_total") ? "counter" : "gauge");
}

}  // namespace harrow
