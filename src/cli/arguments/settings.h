// The settings of a TOML file, as the words that would give them on the command line.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace harrow {

struct Setting {
  std::string name;
  std::vector<std::string> values;

  bool operator==(const Setting&) const = default;
};

// In the file's order. Throws Refused, naming `file` and the line, for what is not TOML, and for
// any value but a string, a number, a boolean or a list of them.
std::vector<Setting> parse_settings(std::string_view text, const std::string& file);

}  // namespace harrow
