#include "cli/command.h"
#include "relay/service.h"

namespace weir {
namespace {

const Command kRelay("relay", "Run a stand-in diode, with faults on command",
                     [](Arguments& arguments) {
                       return [load = arguments.node_settings()]() -> Status {
                         WEIR_ASSIGN(Settings settings, load());
                         return run_relay(std::move(settings));
                       };
                     });

}  // namespace
}  // namespace weir
