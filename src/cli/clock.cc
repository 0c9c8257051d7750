#include "cli/command.h"

namespace weir {
namespace {

Action declare(Arguments& arguments) {
  auto source = arguments.required<std::string>("source", "The substation, such as s01");
  auto reason = arguments.required<std::string>("--reason", "Why, for the audit trail");
  auto target = arguments.target();
  return [=]() -> Status {
    WEIR_ASSIGN(
        boost::json::object outcome,
        target->fetch_json({"POST", "/admin/clock", {{"source", *source}, {"reason", *reason}}}));
    if (!outcome["done"].is_string()) return corrupt("{} is no plant or office node", target->url);
    fmt::print("{}\n", std::string_view(outcome["done"].get_string()));
    return ok();
  };
}

const Command kAccept("clock accept",
                      "Declare the clocks right, so that complete_through goes back", declare);

}  // namespace
}  // namespace weir
