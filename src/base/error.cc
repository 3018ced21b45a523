#include "base/error.h"

namespace harrow {

void fail_check(const char* condition, const char* file, int line) {
  throw Bug("internal check `{}` failed at {}:{}; please report it", condition, file, line);
}

}  // namespace harrow
