#include "load/options.h"

#include <algorithm>

namespace weir::load {
namespace {

Status check_choice(std::string_view option, std::string_view value,
                    std::initializer_list<std::string_view> choices) {
  if (value.empty() || std::ranges::find(choices, value) != choices.end()) return ok();
  return invalid("{} is one of {}, not '{}'", option, fmt::join(choices, " "), value);
}

}  // namespace

Status check_options(const Options& options) {
  WEIR_TRY(check_choice("--format", options.format, {"csv", "lp"}));
  WEIR_TRY(
      check_choice("--precision", options.precision, {"ns", "us", "ms", "s", "m", "h", "excel"}));
  WEIR_TRY(check_choice("--decimal", options.decimal, {"point", "comma"}));
  WEIR_TRY(check_choice("--date-order", options.date_order, {"dmy", "mdy", "ymd"}));
  WEIR_TRY(check_choice("--repeated-hour", options.repeated_hour, {"first", "second", "in-order"}));
  WEIR_TRY(check_choice("--stray-text", options.stray_text, {"skip", "keep"}));
  if (options.delimiter.size() > 1 && options.delimiter != "tab") {
    return invalid("--delimiter is one character or the word tab, not '{}'", options.delimiter);
  }
  for (const std::string& tag : options.tags) {
    if (tag.find('=') == std::string::npos) return invalid("--tag is NAME=VALUE, not '{}'", tag);
  }
  return ok();
}

}  // namespace weir::load
