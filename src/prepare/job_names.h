// Commands take a job's id or its name in one place, so no name may have the form of an id.
#pragma once

#include <string_view>

namespace harrow {

// As new_job_id() makes them. All of its digits may vary, since a recovery makes the ids leap.
inline bool has_form_of_job_id(std::string_view text) {
  return text.size() == 20 && text.starts_with('j') &&
         text.find_first_not_of("0123456789abcdef", 1) == std::string_view::npos;
}

}  // namespace harrow
