// What `harrow recover` asks of the nodes once the ledger serves again. See also lost_files.h.
#pragma once

#include "ledger/archive/salvage.h"
#include "wire/call.h"

namespace harrow::archive {

// Whether the node has put back all that it holds, since it last registered.
struct AskWhetherPutBack {
  static constexpr char kName[] = "ask-whether-put-back";
  using Reply = bool;
};

// Adds these, if there are any, to the ledger's mark.
struct AddToSalvageMark {
  static constexpr char kName[] = "add-to-salvage-mark";
  using Reply = std::string;  // The whole mark, in words. Empty if there is none.

  std::map<Doubt, std::string> doubts;
};

struct ClearSalvageMark {
  static constexpr char kName[] = "clear-salvage-mark";
  using Reply = std::string;  // What it said.
};

}  // namespace harrow::archive
