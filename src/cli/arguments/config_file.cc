#include "cli/arguments/config_file.h"

#include <CLI/CLI.hpp>
#include <fstream>
#include <set>

#include "base/error.h"
#include "base/file.h"
#include "cli/arguments/settings.h"

namespace harrow {
namespace {

using SettingReader = std::function<void(const Setting&, const Path& file)>;

// CLI11 reads a file by itself only for the main command. But it runs options in the order of their
// definition, so the first can still fill in the others.
void add_config_option(CLI::App& flags, SettingReader read_setting) {
  const auto read = [read_setting](const Path& file) {
    std::ifstream stream(file);
    if (!stream) throw CLI::FileError::Missing(file.string());
    const std::string text(std::istreambuf_iterator<char>(stream), {});
    for (const Setting& item : parse_settings(text, file.string())) read_setting(item, file);
  };
  flags.add_option_function<Path>("--config", read, "The cluster's configuration file")
      ->check(CLI::ExistingFile);
}

void add_values(CLI::Option& option, const Setting& item, const std::string& suffix) {
  for (const std::string& value : item.values) option.add_result(value + suffix);
}

void fill_in(CLI::Option& option, const Setting& item, const std::string& suffix = "") {
  if (option.empty()) add_values(option, item, suffix);
}

}  // namespace

void add_config_file(CLI::App& flags) {
  add_config_option(flags, [&flags](const Setting& item, const Path& file) {
    CLI::Option* option = flags.get_option_no_throw("--" + item.name);
    if (option) return fill_in(*option, item);
    throw Refused(
        "{} has the unknown setting '{}'; it takes the options of `harrow node --help`, in no "
        "[section]",
        file.string(), item.name);
  });
}

void add_config_file(CLI::App& flags, std::vector<SettingAlias> aliases) {
  auto filled_lists = std::make_shared<std::set<std::string>>();
  add_config_option(flags, [&flags, aliases, filled_lists](const Setting& item, const Path&) {
    for (const auto& [setting, name, suffix] : aliases) {
      if (setting != item.name) continue;
      CLI::Option& option = *flags.get_option(name);
      if (option.empty() && option.get_delimiter() != '\0') filled_lists->insert(name);
      filled_lists->contains(name) ? add_values(option, item, suffix)
                                   : fill_in(option, item, suffix);
    }
  });
}

}  // namespace harrow
