#include "cli/config_file.h"

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "base/file.h"

namespace harrow {
namespace {

// Null to ignore the setting.
using OptionFinder = std::function<CLI::Option*(const std::string& setting, const Path& file)>;

// CLI11 reads a file by itself only for the main command. But it runs options in the order of their
// definition, so the first can still fill in the others.
void add_config_option(CLI::App& flags, OptionFinder find) {
  const auto read = [find](const Path& file) {
    for (const CLI::ConfigItem& item : CLI::ConfigTOML().from_file(file)) {
      CLI::Option* option = find(item.fullname(), file);
      if (option && option->empty()) option->add_result(item.inputs);
    }
  };
  flags.add_option_function<Path>("--config", read, "The cluster's configuration file")
      ->check(CLI::ExistingFile);
}

}  // namespace

void add_config_file(CLI::App& flags) {
  add_config_option(flags, [&flags](const std::string& setting, const Path& file) {
    if (CLI::Option* option = flags.get_option_no_throw("--" + setting)) return option;
    throw Refused(
        "{} has the unknown setting '{}'; it takes the options of `harrow node --help`, in no "
        "[section]",
        file.string(), setting);
  });
}

void add_config_file(CLI::App& flags, std::map<std::string, std::string> options_by_setting) {
  add_config_option(flags, [&flags, options_by_setting](const std::string& setting, const Path&) {
    const auto found = options_by_setting.find(setting);
    return found == options_by_setting.end() ? nullptr : flags.get_option(found->second);
  });
}

}  // namespace harrow
