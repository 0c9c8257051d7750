#include "cli/command.h"

namespace weir {
namespace {

Action declare(Arguments& arguments) {
  auto node = arguments.required<std::string>("node", "The dead node's name, which its heir keeps");
  auto peer_url = arguments.required<std::string>("peer-url", "The new machine's peer port");
  auto target = arguments.target();
  return [=] {
    WEIR_TRY(
        target->fetch({"POST", "/admin/replace", {{"node", *node}, {"url", *peer_url}}}).status());
    fmt::print("The plant now looks for {} at {}. Started there, it catches up by itself.\n", *node,
               *peer_url);
    return ok();
  };
}

const Command kReplace("replace", "Replace a dead plant node with one at a new address", declare);

}  // namespace
}  // namespace weir
