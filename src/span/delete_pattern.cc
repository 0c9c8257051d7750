#include "span/delete_pattern.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/wire.h"

namespace weir {
namespace {

constexpr std::string_view kAction = "delete-pattern";

}  // namespace

bool includes(const KeyParts& key, const KeyParts& wanted) {
  const auto has = [&](const Tag& tag) { return std::ranges::count(key.tags, tag) > 0; };
  return key.measurement == wanted.measurement && std::ranges::all_of(wanted.tags, has);
}

AuditEvent pattern_event(const AuditEvent& act, const DeletePattern& pattern) {
  return {act.position, act.wall_ns, act.actor, std::string(kAction),
          absl::Base64Escape(wire::encode(pattern))};
}

bool is_pattern_event(const AuditEvent& event) { return event.action == kAction; }

std::optional<DeletePattern> pattern_in(const AuditEvent& event) {
  std::string bytes;
  if (!is_pattern_event(event) || !absl::Base64Unescape(event.detail, &bytes)) return std::nullopt;
  Result<DeletePattern> pattern = wire::decode<DeletePattern>(bytes);
  if (!pattern.ok()) return std::nullopt;
  return *std::move(pattern);
}

}  // namespace weir
