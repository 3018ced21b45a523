// A reply of the form {"name": [...]} that may be larger than the memory at hand.
#pragma once

#include <memory>
#include <string>

#include "store/disk.h"
#include "wire/http_server.h"

namespace harrow {

class JsonList {
 public:
  // The list is too long for memory, and the disk does not take it.
  class NoRoom : public Unavailable {
   public:
    using Unavailable::Unavailable;
  };

  JsonList(std::string_view name, Disk& disk);
  explicit JsonList(Disk& disk);  // The list alone: [...].

  void add(std::string_view element);                             // As JSON text.
  void add_field(std::string_view name, std::string_view value);  // Beside a named list; likewise.
  HttpResponse finish();

  // Whether adding it would need no disk.
  bool holds_in_memory(std::string_view element) const;

 private:
  void spill();

  Disk& disk_;
  std::string ending_;
  std::string text_;            // What follows the file's content.
  std::shared_ptr<File> file_;  // Nameless, once the list has grown long.
  bool empty_ = true;
};

}  // namespace harrow
