#include "cli/arguments/settings.h"

#include <toml++/toml.h>

#include <map>

#include "base/error.h"

namespace harrow {
namespace {

std::string word_of(const toml::node& value, std::string_view name, const std::string& file) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* whole = value.as_integer()) return fmt::to_string(whole->get());
  if (const auto* real = value.as_floating_point()) return fmt::to_string(real->get());
  if (const auto* flag = value.as_boolean()) return fmt::to_string(flag->get());
  throw Refused(
      "{}, line {}: '{}' must be a string, a number, true, false or a list of those, in no "
      "[section]",
      file, value.source().begin.line, name);
}

}  // namespace

std::vector<Setting> parse_settings(std::string_view text, const std::string& file) try {
  std::map<toml::source_index, Setting> by_line;
  const toml::table table = toml::parse(text);
  for (const auto& [name, value] : table) {
    Setting& setting = by_line[value.source().begin.line] = {std::string(name.str())};
    if (const auto* list = value.as_array()) {
      for (const auto& item : *list) setting.values.push_back(word_of(item, name, file));
    } else {
      setting.values.push_back(word_of(value, name, file));
    }
  }
  std::vector<Setting> settings;
  for (auto& [line, setting] : by_line) settings.push_back(std::move(setting));
  return settings;
} catch (const toml::parse_error& error) {
  throw Refused("{}, line {}: {}; write TOML in UTF-8, as in memory = \"200GiB\"", file,
                error.source().begin.line, error.description());
}

}  // namespace harrow
