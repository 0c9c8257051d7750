#include "cli/command.h"
#include "gateway/node/service.h"

namespace weir {
namespace {

const Command kGateway("gateway", "Run a gateway, which feeds offices from a diode",
                       [](Arguments& arguments) {
                         return [load = arguments.node_settings()]() -> Status {
                           WEIR_ASSIGN(Settings settings, load());
                           return gateway::run_gateway(std::move(settings));
                         };
                       });

}  // namespace
}  // namespace weir
