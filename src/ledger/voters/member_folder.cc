#include "ledger/voters/member_folder.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/random.h"

namespace harrow {
namespace {

namespace fs = std::filesystem;

constexpr char kEraFile[] = "era";
constexpr char kClaimFile[] = "claimed-era";
constexpr char kNothing[] = "nothing";  // In place of the data from before a trial.

// etcd syncs its files, but not the names of the folders above them.
void create_folder_durably(const Path& folder) {
  const Path parent = fs::absolute(folder).parent_path();
  if (!fs::exists(parent)) create_folder_durably(parent);
  fs::create_directory(folder);
  fs::permissions(folder, fs::perms::owner_all);
  sync_folder(parent);
}

void rename_durably(const Path& from, const Path& to) {
  fs::rename(from, to);
  sync_folder(to.parent_path());
  sync_folder(from.parent_path());
}

// But for the empty files in which etcd reserves space.
void copy_durably(const Path& from, const Path& to) {
  create_folder_durably(to);
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    const Path copy = to / entry.path().filename();
    if (entry.is_directory()) {
      copy_durably(entry.path(), copy);
    } else if (copy.extension() != ".tmp") {
      fs::copy_file(entry.path(), copy);
      File::open(copy).sync();
    }
  }
  sync_folder(to);
}

}  // namespace

bool MemberFolder::has_data() const {
  return fs::exists(data()) || fs::exists(original());
}

Path MemberFolder::era_file() const {
  return folder_ / kEraFile;
}

std::optional<Era> MemberFolder::era() const {
  if (!fs::exists(folder_ / kEraFile)) return std::nullopt;
  try {
    return decode<Era>(read_file(folder_ / kEraFile));
  } catch (const Corrupt&) {
    return std::nullopt;
  }
}

void MemberFolder::begin_era(Era era) {
  create_folder_durably(data() / "member");
  write_file_durably(folder_ / kEraFile, encode(era));
}

Era MemberFolder::claimed_era() const {
  try {
    return decode<Era>(read_file(folder_ / kClaimFile));
  } catch (const Error& error) {
    spdlog::debug("no recovery has claimed an era here: {}", error.what());
    return 0;
  }
}

void MemberFolder::claim_era(Era era) {
  create_folder_durably(folder_);
  write_file_durably(folder_ / kClaimFile, encode(era));
}

void MemberFolder::discard() {
  // Renamed first, so that a crash cannot leave half of it to pass for a log.
  const Path discarded = folder_ / "discarded";
  fs::remove_all(discarded);
  if (fs::exists(data())) fs::rename(data(), discarded);
  fs::remove_all(discarded);
}

void MemberFolder::set_aside() {
  if (!fs::exists(data())) return;
  const Path place = new_place_aside();
  create_folder_durably(place);
  try {
    write_file_durably(place / kEraFile, read_file(folder_ / kEraFile));
  } catch (const Unavailable& error) {
    spdlog::warn("its era is not kept with it: {}", error.what());
  }
  rename_durably(data(), etcd_data_in(place));
}

void MemberFolder::begin_trial() {
  try {
    create_folder_durably(original());
    write_file_durably(original() / kEraFile, encode(era().value()));
    rename_durably(data(), etcd_data_in(original()));
    copy_durably(etcd_data_in(original()), data());
  } catch (const fs::filesystem_error& error) {
    throw Unavailable("the ledger's data cannot be copied: {}", error.what());
  }
}

void MemberFolder::begin_trial_anew() {
  create_folder_durably(original() / kNothing);
}

void MemberFolder::end_trial() {
  if (fs::exists(original() / kNothing)) {
    fs::remove_all(original());
    return sync_folder(folder_);
  }
  const Path place = new_place_aside();
  create_folder_durably(place.parent_path());
  rename_durably(original(), place);
}

void MemberFolder::undo_trial() {
  if (!fs::exists(original())) return;
  if (fs::exists(original() / kNothing)) discard();
  if (fs::exists(etcd_data_in(original()))) {
    discard();
    write_file_durably(folder_ / kEraFile, read_file(original() / kEraFile));
    rename_durably(etcd_data_in(original()), data());
  }
  fs::remove_all(original());
}

Path MemberFolder::data_without_trial() const {
  std::error_code ignored;
  return fs::exists(etcd_data_in(original()), ignored) ? etcd_data_in(original()) : data();
}

Path MemberFolder::new_place_aside() const {
  const Path place = folder_ / "set-aside" / random_hex(8);
  spdlog::warn("this node's former copy of the ledger is kept in {}", place.string());
  return place;
}

}  // namespace harrow
