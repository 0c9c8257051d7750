#include <fmt/ranges.h>

#include "cli/command.h"

namespace weir {
namespace {

Action declare(Arguments& arguments) {
  auto groups =
      arguments.required<std::vector<std::string>>("code", "The code that the office shows");
  auto mbit = arguments.option<std::string>(
      "--mbit", "Hold the link below this rate meanwhile, for a diode that drops the excess");
  auto target = arguments.target();
  return [=]() -> Status {
    const std::string code = fmt::to_string(fmt::join(*groups, "-"));
    WEIR_ASSIGN(const boost::json::object range,
                target->fetch_json({"POST", "/resend", {{"code", code}, {"mbit", *mbit}}}));
    fmt::print(
        "Sending positions {} to {} again. The office resumes by itself.\n"
        "If it shows a code again afterward, resend that: each repeat goes more slowly.\n",
        range.at("first").as_int64(), range.at("last").as_int64());
    return ok();
  };
}

const Command kResend("resend", "At a plant: send a gap again, by the office's code", declare);

}  // namespace
}  // namespace weir
