// A page in Prometheus's text format.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "wire/http_server.h"

namespace harrow {

// Names get the prefix "harrow_". One that ends in "_total" is a counter, and any other a gauge.
class Exposition {
 public:
  void add(std::string_view name, std::string_view help, double value);

  // One series for each value of `label`. These values are our own words, and are not escaped.
  void add(std::string_view name, std::string_view help, std::string_view label,
           const std::map<std::string, double>& values);

  HttpResponse finish();

 private:
  void describe(std::string_view name, std::string_view help);

  std::string text_;
};

}  // namespace harrow
