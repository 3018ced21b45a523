// Reads the settings of a configuration file: TOML's strings, numbers, booleans and lists of them.
// CLI11's reader will not do, since it cuts a line at any '#', and knows no escapes.
//
// As on the command line, a word needs no quotes, a list no brackets, and a flag no value.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace harrow {

struct Setting {
  std::string name;                     // Within a section, "section.name".
  std::vector<std::string> values;      // As they would be given on the command line.
  std::vector<std::string> texts = {};  // The same for a setting of text, where 1_12 is not 112.

  bool operator==(const Setting& other) const {
    return name == other.name && values == other.values;
  }
};

// Throws Refused, naming `file` and the line, for broken syntax and for a setting given twice.
std::vector<Setting> parse_settings(std::string_view text, const std::string& file);

}  // namespace harrow
