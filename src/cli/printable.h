// Names, labels and reasons are other users' words, and a terminal obeys some characters.
#pragma once

#include <string>
#include <string_view>

namespace harrow {

// Writes each character that a terminal would act on, or that reorders a line, as \uXXXX. The text
// is UTF-8. JSON on one line keeps its meaning.
std::string printable(std::string_view text);

}  // namespace harrow
