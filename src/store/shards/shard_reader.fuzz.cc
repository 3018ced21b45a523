// A capture is read through real servers, with any placement in its manifest and any damage to its
// shards. The read fails, or gives the right bytes.
#include "base/fuzz/target.h"
#include "store/testing/local_stores.h"

namespace harrow::fuzz {
namespace {

struct Damage {
  std::uint8_t shard = 0;
  std::uint32_t offset = 0;
  std::string bytes;  // Written there. If there are none, the shard ends there.
};

struct Trial {
  CapturePlacement placement;
  Bytes offset = 0;
  std::uint16_t length = 0;
  std::vector<Damage> damages;
};

struct StoredCapture {
  StoredCapture() {
    for (const NodeId& holder : placement.holders) {
      const Path folder = stores[holder].disk.folder() / "shards";
      for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
        if (entry.is_regular_file()) shards.emplace_back(entry.path(), read_file(entry.path()));
      }
    }
  }

  const CheckpointId checkpoint{{"job"}, {1}, 1};
  const std::string content = random_content(600 * KiB);  // Enough for two data shards.
  LocalStores stores{4};
  const CapturePlacement placement =
      stores[0].captures.protect(checkpoint, 0, stores[0].write_scratch(content), stores.peers());
  std::vector<std::pair<Path, std::string>> shards;
};

StoredCapture& stored() {
  static StoredCapture capture;
  return capture;
}

void write_shards(const std::vector<Damage>& damages) {
  for (std::size_t shard = 0; shard < stored().shards.size(); ++shard) {
    const auto& [path, content] = stored().shards[shard];
    File file = File::create(path);
    file.write(0, bytes_of(content));
    for (const Damage& damage : damages) {
      if (damage.shard != shard) continue;
      file.write(damage.offset % content.size(), bytes_of(damage.bytes));
      if (damage.bytes.empty()) file.resize(damage.offset % content.size());
    }
  }
}

std::string read(const Trial& trial) {
  LocalStores& stores = stored().stores;
  std::string bytes(trial.length, '\0');
  stores[0]
      .captures.open(stored().checkpoint, {trial.placement}, stores.peers())
      ->read(0, trial.offset, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

}  // namespace

std::vector<std::string> seeds() {
  const CapturePlacement& placement = stored().placement;
  return {without_checksum(Trial{placement, 0, 100}),
          without_checksum(Trial{placement, 30000, 40000, {{0, 5, "x"}, {1, 40000, ""}}})};
}

bool run(std::string_view input) {
  try {
    const Trial trial = decode<Trial>(with_checksum(input));
    write_shards(trial.damages);
    const std::string bytes = read(trial);
    HARROW_CHECK(bytes.empty() || bytes == stored().content.substr(trial.offset, trial.length));
    return true;
  } catch (const Corrupt&) {
    return false;
  } catch (const Unavailable&) {
    return false;
  }
}

}  // namespace harrow::fuzz
