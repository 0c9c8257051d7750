#include "cli/command.h"
#include "node/tokens.h"

namespace weir {
namespace {

constexpr const char* kRisk =
    "An override goes on without nodes that are silent. What only they still hold is lost at a\n"
    "plant. At the office a read may go backward, and the last commands may be undone,\n"
    "revocations too. Bring the nodes back instead if you can.\n";

Action declare(Arguments& arguments) {
  auto source = arguments.option<std::string>("source", "At the office, the chain that waits");
  auto confirm = arguments.flag("--confirm", "Accept the risk");
  auto secret_file = arguments.option<std::string>(
      "--cluster-secret", "At an office that has lost most nodes, the file of its nodes' secret");
  auto target = arguments.target();
  return [=]() -> Status {
    fmt::print("{}", kRisk);
    if (!*confirm) return refused("nothing was changed; add --confirm to accept this");
    WEIR_ASSIGN(const std::string secret,
                secret_file->empty() ? std::string() : read_secret(*secret_file));
    WEIR_ASSIGN(const auto answer, target->fetch_json({.method = "POST",
                                                       .path = "/admin/override",
                                                       .parameters = {{"source", *source}},
                                                       .body = secret}));
    if (answer.contains("awaits_peer")) {
      fmt::print(
          "This node hears no peer. The override takes effect when it hears one, unless that\n"
          "peer knows that your token has been revoked.\n");
      return ok();
    }
    fmt::print("Overridden. `weir status` shows whether anything still waits.\n");
    return ok();
  };
}

const Command kOverride("override", "Let a node or a chain go on without lost nodes", declare);

}  // namespace
}  // namespace weir
