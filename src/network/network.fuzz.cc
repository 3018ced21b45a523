// Any bytes as a network's JSON. What is taken must keep the promises of `Network`.
#include "network/network.h"

#include <set>

#include "base/fuzz/target.h"
#include "network/testing/archives.h"

namespace harrow::fuzz {
namespace {

void check(const Network& network) {
  HARROW_CHECK(!network.inputs.empty() && network.sizes.size() == network.labels.size());
  std::set<IndexId> used;
  for (const Indices& axes : network.inputs) used.insert(axes.begin(), axes.end());
  HARROW_CHECK(used.size() == network.sizes.size());
  for (IndexId index : used) HARROW_CHECK(network.sizes.at(index) >= 1);
  for (IndexId index : network.output) HARROW_CHECK(used.erase(index) == 1);
}

}  // namespace

std::vector<std::string> seeds() {
  return {std::string(kMatrixTimesVector),
          R"({"size_dict":{"\u00e9":1099511627776},"output":[],"inputs":[[],["é","é"]],"x":null})"};
}

bool run(std::string_view input) {
  try {
    check(parse_network(input));
    return true;
  } catch (const Refused&) {
    return false;
  }
}

}  // namespace harrow::fuzz
