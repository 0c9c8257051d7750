// What an operator can ask of the office's directory.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

struct OfficeCommand {
  static constexpr uint8_t kId = 5;
  using Reply = std::string;  // what was done, as in the audit trail

  std::string verb;  // such as "add-node"; docs/operate/office.md lists them
  std::map<std::string, std::string> arguments;
  std::optional<TokenRecord> token;
  std::string actor;
  SensorEdits sensors;

  // Empty if it was not given.
  std::string argument(const std::string& name) const {
    const auto found = arguments.find(name);
    return found == arguments.end() ? "" : found->second;
  }
  bool revokes_key() const { return verb == "revoke-key" || verb == "retire-key"; }
  bool revokes() const { return revokes_key() || (verb == "token" && !token); }
};

// The change that carries `command` out, with its audit event, or why it cannot be done.
Result<Patch> plan(const OfficeCommand& command, const Directory& directory, const Roster& roster,
                   int64_t wall_ns);

}  // namespace weir::office
