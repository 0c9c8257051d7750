#include "cli/command.h"

namespace weir {
namespace {

const Command kSettings("settings", "List every setting with its default", [](Arguments&) {
  return [] {
    for (const auto& [key, spec] : declared_settings()) {
      fmt::print("{} = \"{}\"\n    {}\n", key, spec.fallback, spec.help);
    }
    return ok();
  };
});

}  // namespace
}  // namespace weir
