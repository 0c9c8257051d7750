#include "sql/output/number_formats.h"

#include <algorithm>

namespace weir {

Result<NumberFormat> NumberFormat::parse(std::string_view format) {
  NumberFormat parsed;
  std::string_view rest = format;
  parsed.pads_ = !rest.starts_with("FM") && !rest.starts_with("fm");
  rest.remove_prefix(parsed.pads_ ? 0 : 2);
  const size_t point = std::min(rest.find_first_of(".Dd"), rest.size());
  parsed.whole_ = rest.substr(0, point);
  parsed.fraction_ = rest.substr(std::min(point + 1, rest.size()));
  // PostgreSQL refuses some mixtures of the two kinds of mark, but never reads them otherwise.
  std::ranges::replace_if(parsed.whole_, [](char mark) { return mark == 'G' || mark == 'g'; }, ',');
  const std::string& whole = parsed.whole_;
  if (whole.empty() || whole.find_first_not_of("90,") != whole.npos || whole.starts_with(',') ||
      whole.ends_with(',') || parsed.fraction_.find_first_not_of("90") != whole.npos ||
      point + 1 == rest.size()) {
    return invalid(
        "the format '{}' is not supported: one for a number is like '999,990.00', perhaps after FM",
        format);
  }
  return parsed;
}

Result<std::string> NumberFormat::write(std::string_view number) const {
  const std::string_view given = number;
  const bool is_negative = number.starts_with('-');
  number.remove_prefix(is_negative ? 1 : 0);
  const size_t point = std::min(number.find('.'), number.size());
  std::string_view digits = number.substr(0, point);
  if (digits == "0" && !fraction_.empty()) digits = "";
  // From the right. A 0 shows the zeros from there on.
  const size_t first_zero = whole_.find('0');
  std::string text;
  for (size_t at = whole_.size() - 1; at < whole_.size(); --at) {
    if (digits.empty() && at < first_zero) break;
    text += whole_[at] == ',' ? ',' : digits.empty() ? '0' : digits.back();
    if (whole_[at] != ',' && !digits.empty()) digits.remove_suffix(1);
  }
  if (!digits.empty()) return invalid("{} has too many digits for its format", given);
  if (is_negative) text += '-';
  if (pads_) text.resize(whole_.size() + 1, ' ');
  std::ranges::reverse(text);
  std::string_view fraction = number.substr(point);
  while (!pads_ && fraction.ends_with('0') && fraction.size() - 1 > fraction_.rfind('0') + 1)
    fraction.remove_suffix(1);
  // With no digit left on either side of the point.
  if (fraction == "." && (text.empty() || text == "-")) text += '0';
  return text.append(fraction);
}

}  // namespace weir
