// Text in aligned columns.
#pragma once

#include <string>
#include <vector>

namespace harrow {

using Row = std::vector<std::string>;

// The first row holds the headings, and all are as long.
void print_table(std::vector<Row> rows);

}  // namespace harrow
