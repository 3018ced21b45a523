#include "prepare/submission.h"

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "execute/accuracy/wording.h"
#include "prepare/job_names.h"
#include "prepare/tunables.h"

namespace harrow {
namespace {

using nlohmann::json;

// Nothing valid nests deeper than a path inside the options, and printing a value recurses.
constexpr int kMaxDepth = 4;

// A legend may be long, since its numbers take less memory than other values.
json parse_json(std::string_view text, std::string_view what, bool is_legend = false) {
  MemoryBudget(kOptionsTokenMemory)
      .spend_on_tokens(text, fmt::format("a string or gap in {}", what));
  std::size_t listed = 0;
  const auto check = [&](int depth, json::parse_event_t event, json& parsed) {
    // No option is an object, and for each one in a list the parser would search the whole list.
    if (depth > (event == json::parse_event_t::object_start ? 0 : kMaxDepth)) {
      throw Refused("cannot read {}: the JSON nests too deeply", what);
    }
    if (event == json::parse_event_t::key) is_legend = parsed == "legend";
    if (is_legend && event == json::parse_event_t::value && parsed.is_number()) return true;
    listed = event == json::parse_event_t::value ? listed + 1 : 0;
    if (listed > kMaxListedValues) {
      throw Refused("cannot read {}: a list has over {} values", what, kMaxListedValues);
    }
    return true;
  };
  json value = json::parse(text, check, /*allow_exceptions=*/false);
  if (value.is_discarded()) throw Refused("cannot read {}: that is not valid JSON", what);
  return value;
}

// One option's value, read as the type that the option has.
struct Option {
  std::string_view name;
  const json& value;

  [[noreturn]] void refuse(std::string_view expected) const {
    throw Refused("the option {} must be {}, not {:.60}", name, expected,
                  value.dump(-1, ' ', true));
  }

  bool flag() const {
    if (!value.is_boolean()) refuse("true or false");
    return value;
  }

  double number() const {
    if (!value.is_number() || value.get<double>() < 0) refuse("a number that is not negative");
    return value;
  }

  template <typename T>
  T integer(T least = std::numeric_limits<T>::min()) const {
    const bool fits = value.is_number_unsigned() ? std::in_range<T>(value.get<std::uint64_t>())
                                                 : value.is_number_integer() &&
                                                       std::in_range<T>(value.get<std::int64_t>());
    if (!fits || value.get<T>() < least) {
      refuse(fmt::format("an integer from {} to {}", least, std::numeric_limits<T>::max()));
    }
    return value;
  }

  std::string text() const {
    if (!value.is_string() || value.get_ref<const std::string&>().size() > kMaxNameLength) {
      refuse(fmt::format("text of at most {} bytes", kMaxNameLength));
    }
    return value;
  }

  Objective objective() const {
    if (value != "time" && value != "flops") refuse(R"("time" or "flops")");
    return value == "time" ? Objective::kTime : Objective::kFlops;
  }

  Precision precision() const {
    if (value != "double" && value != "wide") refuse(R"("double" or "wide")");
    return value == "wide" ? Precision::kWide : Precision::kDouble;
  }

  std::vector<std::string> labels() const {
    if (!value.is_array()) refuse("a list of labels");
    std::vector<std::string> labels;
    for (const json& label : value) {
      if (!label.is_string() && !label.is_number_integer()) refuse("a list of labels");
      labels.push_back(label.is_string() ? label.get<std::string>() : label.dump());
    }
    return labels;
  }

  SsaPath path() const {
    if (!value.is_array()) refuse("a list of pairs");
    SsaPath path;
    for (const json& step : value) {
      if (!step.is_array() || step.size() != 2) Option{name, step}.refuse("made of pairs");
      path.emplace_back(Option{"path's entry", step[0]}.integer<std::uint32_t>(),
                        Option{"path's entry", step[1]}.integer<std::uint32_t>());
    }
    return path;
  }

  std::vector<double> numbers() const {
    if (!value.is_array() || !std::ranges::all_of(value, &json::is_number))
      refuse("a list of numbers");
    return value;
  }

  std::vector<Reading> readings() const {
    if (!value.is_array() || value.empty()) refuse("a list of at least two readings");
    std::vector<Reading> readings;
    for (const json& one : value) {
      const bool is_quadratic = one.is_array() && one.size() == 3 && one[2] == "quadratic";
      if (!one.is_array() || (one.size() != 2 && !is_quadratic))
        Option{name, one}.refuse(R"(made of [begin, end] or [begin, end, "quadratic"])");
      const auto place = [&](int i) { return Option{name, one[i]}.integer<std::uint32_t>(); };
      readings.push_back({place(0), place(1), is_quadratic});
    }
    return readings;
  }
};

void set_plan_option(PlanRequest& plan, const Option& option) {
  if (option.name == "objective") {
    plan.objective = option.objective();
  } else if (option.name == "planning_seconds") {
    plan.planning_seconds = option.number();
    if (Seconds(*plan.planning_seconds) > kMaxPlanningTime) {
      option.refuse(fmt::format("at most {}", kMaxPlanningTime.count()));
    }
  } else if (option.name == "seed") {
    plan.seed = option.integer<std::uint64_t>();
  } else if (option.name == "path") {
    plan.path = option.path();
  } else if (option.name == "sliced_indices") {
    plan.sliced_indices = option.labels();
  } else if (option.name == "min_slices") {
    plan.min_slices = option.integer<std::uint64_t>(1);
  } else if (option.name == "max_width") {
    plan.max_width = option.number();
  } else if (option.name == "gang_size") {
    plan.gang_size = option.integer<Rank>(1);
  } else if (option.name == "environments") {
    plan.environments = option.flag();
  } else if (option.name == "readings") {
    plan.readings = option.readings();
  } else if (option.name == "legend") {
    plan.legend = option.numbers();
  } else if (option.name == "eigenvalues") {
    plan.eigenvalues = option.integer<std::uint32_t>(1);
  } else if (option.name == "krylov_vectors") {
    plan.krylov_vectors = option.integer<std::uint32_t>(1);
  } else if (option.name == "vectors") {
    plan.vectors = option.flag();
  } else if (option.name == "most_products") {
    plan.most_products = option.integer<std::uint32_t>(1);
  } else if (option.name == "before") {
    plan.before = option.labels();
  } else if (option.name == "after") {
    plan.after = option.labels();
  } else if (option.name == "symmetry") {
    plan.symmetry = option.flag();
  } else {
    throw Refused("there is no option '{:.60}'; docs/openapi.yaml lists them", option.name);
  }
}

void set_option(Submission& submission, const Option& option) {
  if (option.name == "name") {
    submission.name = option.text();
    if (has_form_of_job_id(submission.name)) option.refuse("text without the form of a job's id");
  } else if (option.name == "owner") {
    submission.owner = option.text();
  } else if (option.name == "priority") {
    submission.priority = option.integer<std::int32_t>();
  } else if (option.name == "tolerance") {
    submission.accuracy.tolerance = option.number();
  } else if (option.name == "verify") {
    submission.accuracy.verify = option.flag();
  } else if (option.name == "probe") {
    submission.accuracy.probe = option.flag();
  } else if (option.name == "precision") {
    submission.accuracy.precision = option.precision();
  } else if (option.name == "atol") {
    submission.accuracy.atol = option.number();
  } else if (option.name == "atol_exp2") {
    submission.accuracy.atol_exp2 = option.integer<std::int64_t>();
  } else if (option.name == "reuse_plan") {
    submission.reuse_plan = option.flag();
  } else if (option.name == "whole_tensors") {
    submission.whole_tensors = option.flag();
  } else {
    set_plan_option(submission.plan, option);
  }
}

// JSON would have null for what is not finite, and that means the option's default.
json number(std::string_view name, std::optional<double> value) {
  if (!value) return {};
  if (std::isnan(*value)) throw Refused("the option {} must be a number, not nan", name);
  return std::clamp(*value, -1e308, 1e308);
}

template <typename T>
json or_null(const std::optional<T>& value) {
  return value ? json(*value) : json();
}

// A quadratic stretch stands for one reading of each of its tensors. One that is out of place stays
// as it is, for the planner to refuse.
std::vector<Reading> one_by_one(const std::vector<Reading>& given, const Network& network) {
  std::vector<Reading> readings;
  std::uint32_t first = 0;
  for (const auto [begin, end, is_quadratic] : given) {
    if (is_quadratic && first <= begin && begin < end && end <= network.inputs.size()) {
      for (std::uint32_t leaf = begin; leaf < end; ++leaf)
        readings.push_back({leaf, leaf + 1, true});
    } else {
      readings.push_back({begin, end, is_quadratic});
    }
    first = std::max(first, end);
  }
  return readings;
}

Indices indices_named(const Network& network, const std::vector<std::string>& labels,
                      std::string_view role) {
  Indices indices;
  for (const std::string& label : labels) {
    const auto found = std::ranges::find(network.labels, label);
    if (found == network.labels.end())
      throw Refused("the index '{:.60}' is {}, but no tensor has it", label, role);
    indices.push_back(found - network.labels.begin());
  }
  return indices;
}

}  // namespace

Submission parse_submission(std::string_view text) {
  const json options = parse_json(text, "the options");
  if (!options.is_object()) throw Refused("the options must be a JSON object");
  Submission submission;
  for (const auto& [name, value] : options.items()) {
    if (!value.is_null()) set_option(submission, {name, value});
  }
  return submission;
}

SsaPath parse_path(std::string_view text) {
  return Option{"path", parse_json(text, "the path")}.path();
}

std::vector<Reading> parse_readings(std::string_view text) {
  return Option{"readings", parse_json(text, "the readings")}.readings();
}

std::vector<double> parse_legend(std::string_view text) {
  return Option{"legend", parse_json(text, "the legend", /*is_legend=*/true)}.numbers();
}

std::vector<std::string> parse_labels(std::string_view option, std::string_view text) {
  return Option{option, parse_json(text, "the labels")}.labels();
}

PlanOptions plan_options(const PlanRequest& request, const Network& network) {
  PlanOptions options{.objective = request.objective,
                      .seed = request.seed,
                      .path = request.path,
                      .min_slices = request.min_slices,
                      .max_width = request.max_width,
                      .gang_size = request.gang_size,
                      .symmetry = request.found_symmetry,
                      .insists_on_symmetry = request.symmetry == true,
                      .samples = request.samples,
                      .readings = one_by_one(request.readings, network),
                      .reserved_bytes = request.reserved_bytes};
  if (request.planning_seconds) options.budget = Seconds(*request.planning_seconds);
  options.sliced = indices_named(network, request.sliced_indices, "to be sliced");
  if (request.asks_for_eigenvalues()) {
    if (!request.eigenvalues) throw Refused("the option eigenvalues must say how many are wanted");
    options.krylov = {indices_named(network, request.before, "in `before`"),
                      indices_named(network, request.after, "in `after`"),
                      *request.eigenvalues,
                      request.krylov_vectors.value_or(0),
                      request.most_products.value_or(0),
                      request.vectors};
  }
  if (request.environments) {
    options.environments = network.inputs;
    options.outer_products = request.outer_products;
    for (const std::uint32_t tensor : network.reversed)
      std::ranges::reverse(options.environments[tensor]);
  }
  return options;
}

std::string format_submission(const Submission& submission) {
  const PlanRequest& plan = submission.plan;
  json options{{"name", submission.name},
               {"owner", submission.owner},
               {"priority", submission.priority},
               {"tolerance", number("tolerance", submission.accuracy.tolerance)},
               {"atol", number("atol", submission.accuracy.atol)},
               {"atol_exp2", submission.accuracy.atol_exp2},
               {"verify", or_null(submission.accuracy.verify)},
               {"probe", or_null(submission.accuracy.probe)},
               {"reuse_plan", submission.reuse_plan},
               {"whole_tensors", submission.whole_tensors},
               {"objective", plan.objective == Objective::kTime ? "time" : "flops"},
               {"planning_seconds", number("planning_seconds", plan.planning_seconds)},
               {"seed", plan.seed},
               {"path", or_null(plan.path)},
               {"sliced_indices", plan.sliced_indices},
               {"min_slices", plan.min_slices},
               {"max_width", number("max_width", plan.max_width)},
               {"gang_size", or_null(plan.gang_size)},
               {"symmetry", or_null(plan.symmetry)},
               {"environments", plan.environments}};
  if (const auto precision = submission.accuracy.precision)
    options["precision"] = name_of(*precision);
  // Only if there are any, since a node of format 8 refuses the option.
  for (const auto [begin, end, is_quadratic] : plan.readings) {
    json& listed = options["readings"].emplace_back(json::array({begin, end}));
    if (is_quadratic) listed.push_back("quadratic");
  }
  if (!plan.legend.empty()) options["legend"] = plan.legend;
  if (plan.asks_for_eigenvalues()) {
    options.update({{"eigenvalues", or_null(plan.eigenvalues)},
                    {"krylov_vectors", or_null(plan.krylov_vectors)},
                    {"most_products", or_null(plan.most_products)},
                    {"vectors", plan.vectors},
                    {"before", plan.before},
                    {"after", plan.after}});
  }
  return options.dump();
}

}  // namespace harrow
