#include "network/network.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace harrow {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Network, RefusesABadStructureByName) {
  const std::pair<const char*, const char*> cases[] = {
      {R"({"inputs": [["a"]], "output": ["b"], "size_dict": {"a": 2}})", "'b' is on no tensor"},
      {R"({"inputs": [["a"]], "output": ["a", "a"], "size_dict": {"a": 2}})", "'a' is given twice"},
      {R"({"inputs": [["a"]], "output": [], "size_dict": {}})", "'a' has no size"},
      {R"({"inputs": [["a"]], "output": [], "size_dict": {"a": 0}})", "size of index 'a'"},
      {R"({"inputs": [[], [1.5]], "output": [], "size_dict": {}})", "tensor t1"},
      {R"({"inputs": [], "output": [], "size_dict": {}})", "no tensors"},
      {R"({"inputs": [[]]})", "no `output`"},
      {R"({"inputs": [[]], "inputs": [[]], "output": []})", "`inputs` twice"},
      {R"({"inputs": [["a"]], "output": ["a"], "output": []})", "`output` twice"},
      {R"([1])", "JSON object"},
      {R"({"inputs": [)", "not valid JSON"}};
  for (const auto& [json, words] : cases) {
    EXPECT_THAT([text = json] { parse_network(text); }, ThrowsMessage<Refused>(HasSubstr(words)));
  }
}

}  // namespace
}  // namespace harrow
