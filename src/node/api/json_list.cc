#include "node/api/json_list.h"

#include "base/checksum.h"
#include "node/tunables.h"

namespace harrow {

JsonList::JsonList(std::string_view name, Disk& disk)
    : disk_(disk), ending_("]}\n"), text_(fmt::format(R"({{"{}":[)", name)) {}

JsonList::JsonList(Disk& disk) : disk_(disk), ending_("]\n"), text_("[") {}

void JsonList::add(std::string_view element) {
  const bool stays_in_memory = holds_in_memory(element);
  if (!std::exchange(empty_, false)) text_ += ',';
  text_ += element;
  if (!stays_in_memory) spill();
}

bool JsonList::holds_in_memory(std::string_view element) const {
  return empty_ || text_.size() + element.size() < kListBytesInMemory;
}

void JsonList::add_field(std::string_view name, std::string_view value) {
  ending_.insert(1, fmt::format(R"(,"{}":{})", name, value));
}

HttpResponse JsonList::finish() {
  text_ += ending_;
  if (!file_) return {.body = std::move(text_)};
  spill();
  return {.file = std::move(file_)};
}

void JsonList::spill() try {
  if (!file_) {
    file_ = std::make_shared<File>(File::create(disk_.scratch_path()));
    std::filesystem::remove(file_->path());
  }
  file_->write(file_->size(), bytes_of(text_));
  text_.clear();
} catch (const Unavailable& error) {
  throw NoRoom("{}", error.what());
}

}  // namespace harrow
