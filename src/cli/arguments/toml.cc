#include "cli/arguments/toml.h"

#include <algorithm>
#include <charconv>
#include <cstdint>

#include "base/error.h"

namespace harrow {
namespace {

std::string utf8_of(std::uint32_t code) {
  if (code < 0x80) return std::string(1, static_cast<char>(code));
  const int following = code < 0x800 ? 1 : code < 0x10000 ? 2 : 3;
  std::string bytes(1, static_cast<char>((0xff80 >> following) | (code >> (6 * following))));
  for (int i = following - 1; i >= 0; --i) {
    bytes += static_cast<char>(0x80 | ((code >> (6 * i)) & 0x3f));
  }
  return bytes;
}

// Whether all of `text` is one number.
template <class Number, class... Base>
bool read_number(std::string_view text, Number& number, Base... base) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
  return error == std::errc() && end == text.end();
}

// A number in a form that the command line takes. Any other word is left as it is.
std::string plain_form(const std::string& word) {
  std::string digits = word.substr(word.starts_with('+'));
  std::erase(digits, '_');
  for (const auto& [prefix, base] : {std::pair{"0x", 16}, {"0o", 8}, {"0b", 2}}) {
    std::uint64_t whole = 0;
    if (word.starts_with(prefix) && read_number(digits.substr(2), whole, base)) {
      return std::to_string(whole);
    }
  }
  double real = 0;
  const bool has_leading_zero = digits.starts_with('0') && !digits.starts_with("0.");
  return !has_leading_zero && read_number(digits, real) ? digits : word;
}

class Parser {
 public:
  Parser(std::string_view text, const std::string& file) : text_(text), rest_(text), file_(file) {}

  std::vector<Setting> settings() {
    std::vector<Setting> settings;
    std::string section;
    take("\xef\xbb\xbf");  // The byte order mark of some editors.
    for (skip_to_content(); !rest_.empty(); skip_to_content()) {
      if (take(";")) {
        take_until("\n");
      } else if (take("[")) {
        const std::string name = take_until("]\n");
        take_until("\n");
        section = name == "default" ? "" : name + ".";
      } else {
        const std::string name = section + (at_quote() ? quoted() : word("= \t\r\n#"));
        if (std::ranges::count(settings, name, &Setting::name) > 0) {
          refuse(fmt::format("'{}' is set a second time; keep one of the two lines", name));
        }
        settings.push_back({name});
        read_values(settings.back());
        if (!at_line_end()) refuse("expected NAME = VALUE, and then the end of the line");
      }
    }
    return settings;
  }

 private:
  void read_values(Setting& setting) {
    if (at_line_end() || !take("=")) return add(setting, "true");
    if (at_line_end()) return add(setting, "");
    if (take("[")) {
      for (skip_to_content(); !take("]"); skip_to_content()) {
        if (rest_.empty()) refuse("a list lacks its closing ]");
        read_value(setting, ", \t\r\n#]");
        skip_to_content();
        if (!take(",") && !rest_.starts_with(']')) refuse("a list lacks a comma, or its closing ]");
      }
      return;
    }
    while (!at_line_end()) {
      read_value(setting, ", \t\r\n#");
      if (!at_line_end()) take(",");
    }
  }

  static void add(Setting& setting, const std::string& text) {
    setting.values.push_back(text);
    setting.texts.push_back(text);
  }

  void read_value(Setting& setting, std::string_view ends) {
    if (at_quote()) return add(setting, quoted());
    const std::string text = word(ends);
    add(setting, text);
    const std::string& plain = setting.values.back() = plain_form(text);
    double number = 0;
    if (rest_.starts_with('#') && text != "true" && text != "false" &&
        !read_number(plain, number)) {
      refuse("a # touches a word; quote the value, or put a space before the comment");
    }
  }

  std::string word(std::string_view ends) {
    std::string word = take_until(ends);
    if (word.empty()) refuse("a name or a value is missing");
    if (word.find('"') != word.npos) refuse("a quote lacks its partner");
    return word;
  }

  std::string quoted() {
    const char quote = rest_.front();
    const std::string three(3, quote);
    const bool is_long = take(three);
    if (!is_long) rest_.remove_prefix(1);
    if (is_long && !take("\n")) take("\r\n");
    std::string value;
    // A long string may end with quotes of its own.
    while (rest_.starts_with(three + quote) || !take(is_long ? three : three.substr(2))) {
      if (rest_.empty() || (!is_long && rest_.front() == '\n')) refuse("a quote lacks its partner");
      if (quote == '\'' || !take("\\")) {
        value += rest_.front();
        rest_.remove_prefix(1);
      } else if (is_long && rest_.find_first_of(" \t\r\n") == 0) {
        skip(" \t\r\n");
      } else {
        value += escaped();
      }
    }
    return value;
  }

  // What follows a backslash.
  std::string escaped() {
    for (const char* pair : {"b\b", "t\t", "n\n", "f\f", "r\r", "\"\"", "\\\\"}) {
      if (take({pair, 1})) return pair + 1;
    }
    const std::size_t length = take("u") ? 4 : take("U") ? 8 : 0;
    std::uint32_t code = 0;
    if (rest_.size() < length || !read_number(rest_.substr(0, length), code, 16) ||
        code > 0x10ffff) {
      refuse("a backslash begins no escape; double it, or use single quotes");
    }
    rest_.remove_prefix(length);
    return utf8_of(code);
  }

  bool at_quote() const { return rest_.find_first_of("\"'") == 0; }

  // Passes blanks and a comment.
  bool at_line_end() {
    skip(" \t\r");
    if (take("#")) take_until("\n");
    return rest_.empty() || rest_.front() == '\n';
  }

  void skip_to_content() {
    while (at_line_end() && !rest_.empty()) rest_.remove_prefix(1);
  }

  void skip(std::string_view any_of) {
    rest_.remove_prefix(std::min(rest_.find_first_not_of(any_of), rest_.size()));
  }

  bool take(std::string_view start) {
    if (!rest_.starts_with(start)) return false;
    rest_.remove_prefix(start.size());
    return true;
  }

  std::string take_until(std::string_view any_of) {
    std::string taken(rest_.substr(0, rest_.find_first_of(any_of)));
    rest_.remove_prefix(taken.size());
    return taken;
  }

  [[noreturn]] void refuse(std::string_view fault) const {
    const auto line = 1 + std::count(text_.begin(), text_.end() - rest_.size(), '\n');
    throw Refused("{}, line {}: {}", file_, line, fault);
  }

  std::string_view text_;
  std::string_view rest_;
  std::string file_;
};

}  // namespace

std::vector<Setting> parse_settings(std::string_view text, const std::string& file) {
  return Parser(text, file).settings();
}

}  // namespace harrow
