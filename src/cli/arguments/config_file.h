// The one configuration file, which is the same on every host: `harrow node`'s options without
// their dashes, in TOML. See deploy/harrow.toml.
#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

namespace harrow {

// Each adds --config, and must come before the command's other options. Whatever is given on the
// command line or in the environment overrules the file.

// Each setting stands for the option of its name. Any other is refused.
void add_config_file(CLI::App& flags);

struct SettingAlias {
  std::string setting;
  std::string option;
  std::string suffix;  // Added to the value.
};

// For commands that only speak to the cluster: these settings stand for these options, and the rest
// are ignored. An option that takes a list gets the values of all its settings.
void add_config_file(CLI::App& flags, std::vector<SettingAlias> aliases);

}  // namespace harrow
