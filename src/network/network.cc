#include "network/network.h"

#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <unordered_map>
#include <utility>

#include "base/error.h"
#include "network/tunables.h"

namespace harrow {
namespace {

using Json = nlohmann::json;

constexpr std::uint64_t kLargestSize = std::uint64_t{1} << 40;
constexpr int kDeepestNesting = 64;
constexpr std::string_view kSubject = "the network's structure";

// Builds the network from parser events. A document tree of 4,000 tensors would take several times
// the network's own memory, on a node that has little to spare.
class NetworkBuilder {
 public:
  explicit NetworkBuilder(MemoryBudget budget) : budget_(budget) {}

  // Called for each event. Containers are entered, and nothing is kept in a tree.
  bool operator()(int depth, Json::parse_event_t event, const Json& token) {
    using enum Json::parse_event_t;
    if (depth > kDeepestNesting) throw Refused("the network's JSON is nested too deeply");
    if (depth == 0) {
      if (event != object_start && event != object_end) {
        throw Refused("a network must be a JSON object with inputs, output and size_dict");
      }
    } else if (depth == 1 && event == key) {
      section_ = token.get<std::string>();
      const bool is_read = section_ == "inputs" || section_ == "output" || section_ == "size_dict";
      if (is_read && !sections_read_.insert(section_).second) {
        throw Refused("the network's JSON has `{}` twice; keep one", section_);
      }
    } else if (section_ == "inputs") {
      on_inputs(depth, event, token);
    } else if (section_ == "output") {
      has_output_ = true;
      on_labels(depth, event, token, output_labels_);
    } else if (section_ == "size_dict") {
      on_sizes(depth, event, token);
    } else if (section_ == "joint") {
      on_labels(depth, event, token, joint_labels_);
    } else if (section_ == "sample_index") {
      sample_label_ = label_of(token);
      if (!sample_label_) throw Refused("`sample_index` must be an index label");
    } else if (section_ == "doubles_only") {
      if (!token.is_boolean()) throw Refused("`doubles_only` must be true or false");
      network_.doubles_only = token;
    }
    return event == object_start || event == array_start;
  }

  Network finish() && {
    if (network_.inputs.empty()) throw Refused("the network has no tensors in `inputs`");
    if (!has_output_) throw Refused("the network has no `output`; give [] for a scalar");
    for (const std::string& label : network_.labels) {
      const std::uint64_t size = known_[label].size;
      if (size == 0) throw Refused("index '{:.80}' has no size in `size_dict`", label);
      network_.sizes.push_back(size);
    }
    for (const std::string& label : output_labels_) {
      Known& known = known_[label];
      if (!known.index) throw Refused("output index '{:.80}' is on no tensor", label);
      if (std::exchange(known.open, true)) {
        throw Refused("output index '{:.80}' is given twice", label);
      }
      network_.output.push_back(*known.index);
    }
    for (const std::string& label : joint_labels_) {
      const Known& known = known_[label];
      if (!known.open) throw Refused("index '{:.80}' is in `joint`, but not in `output`", label);
      network_.joint.push_back(*known.index);
    }
    if (sample_label_) {
      network_.sample_index = known_[*sample_label_].index;
      if (!network_.sample_index) {
        throw Refused("the `sample_index`, '{:.80}', is on no tensor", *sample_label_);
      }
    }
    return std::move(network_);
  }

 private:
  struct Known {
    std::optional<IndexId> index;
    std::uint64_t size = 0;
    bool open = false;
  };

  void spend_on(const std::string& label) {
    budget_.spend(1, kBytesPerLabel + 2 * label.size(), kSubject);
  }

  Known& entry_of(const std::string& label) {
    if (!known_.contains(label)) spend_on(label);
    return known_[label];
  }

  static bool is_array(Json::parse_event_t event) {
    return event == Json::parse_event_t::array_start || event == Json::parse_event_t::array_end;
  }

  static std::optional<std::string> label_of(const Json& token) {
    if (token.is_string()) return token.get<std::string>();
    if (token.is_number_integer()) return token.dump();
    return std::nullopt;
  }

  void on_inputs(int depth, Json::parse_event_t event, const Json& token) {
    if (depth <= 2) {
      if (!is_array(event)) throw Refused("`inputs` must be a list of lists of index labels");
      if (depth == 2 && event == Json::parse_event_t::array_start) {
        budget_.spend(1, kBytesPerTensor, kSubject);
        network_.inputs.emplace_back();
      }
      return;
    }
    const std::optional<std::string> label = label_of(token);
    if (!label) {
      throw Refused("tensor t{} has a label that is neither a string nor an integer",
                    network_.inputs.size() - 1);
    }
    budget_.spend(1, kBytesPerAxis, kSubject);
    Known& known = entry_of(*label);
    if (!known.index) {
      known.index = network_.labels.size();
      network_.labels.push_back(*label);
    }
    network_.inputs.back().push_back(*known.index);
  }

  void on_labels(int depth, Json::parse_event_t event, const Json& token,
                 std::vector<std::string>& labels) {
    if (depth == 1 && is_array(event)) return;
    const std::optional<std::string> label = label_of(token);
    if (depth != 2 || !label) throw Refused("`{}` must be a list of index labels", section_);
    spend_on(*label);
    labels.push_back(*label);
  }

  void on_sizes(int depth, Json::parse_event_t event, const Json& token) {
    using enum Json::parse_event_t;
    if (depth == 1) {
      if (event == object_start || event == object_end) return;
      throw Refused("`size_dict` must be an object from index labels to sizes");
    }
    if (event == key) {
      sized_label_ = token.get<std::string>();
      return;
    }
    if (!token.is_number_unsigned() || token < 1 || token > kLargestSize) {
      throw Refused("the size of index '{:.80}' must be a whole number from 1 to 2^40",
                    sized_label_);
    }
    entry_of(sized_label_).size = token.get<std::uint64_t>();
  }

  MemoryBudget budget_;
  Network network_;
  std::unordered_map<std::string, Known> known_;
  std::vector<std::string> output_labels_;
  std::vector<std::string> joint_labels_;
  std::optional<std::string> sample_label_;
  bool has_output_ = false;
  std::string section_;
  std::set<std::string> sections_read_;
  std::string sized_label_;
};

}  // namespace

double count_elements(const Network& network, const Indices& axes) {
  double elements = 1;
  for (IndexId index : axes) elements *= static_cast<double>(network.sizes[index]);
  return elements;
}

Network parse_network(std::string_view json, MemoryBudget budget) {
  budget.spend_on_tokens(json, kSubject);
  NetworkBuilder builder(budget);
  try {
    const Json discarded = Json::parse(json, std::ref(builder));
  } catch (const Json::exception& error) {
    throw Refused("the network is not valid JSON: {:.200}", error.what());
  }
  return std::move(builder).finish();
}

}  // namespace harrow
