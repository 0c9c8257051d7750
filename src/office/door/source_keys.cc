#include "office/door/source_keys.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace weir::office {
namespace {

constexpr char kRetiredMark = '@';

}  // namespace

SourceKeys::SourceKeys(std::string source, std::vector<std::string> listed)
    : source_(std::move(source)), listed_(std::move(listed)) {
  for (const std::string& text : listed_) {
    const size_t mark = text.find(kRetiredMark);
    const Result<PublicKey> key = PublicKey::parse(text.substr(0, mark));
    if (!key.ok()) continue;
    if (mark == std::string::npos) {
      current_.push_back(*key);
    } else if (Position through; absl::SimpleAtoi(text.substr(mark + 1), &through.value)) {
      retired_.emplace_back(*key, through);
    }
  }
}

std::string SourceKeys::retired(const std::string& key, Position through) {
  return fmt::format("{}{}{}", key, kRetiredMark, through);
}

bool SourceKeys::is_retired(const std::string& listed) {
  return listed.find(kRetiredMark) != std::string::npos;
}

FileHead SourceKeys::read_head(std::string_view head) const {
  return read_signed_head(head, {{source_, current_}});
}

std::vector<PublicKey> SourceKeys::retired_after(Position position) const {
  std::vector<PublicKey> keys;
  for (const auto& [key, through] : retired_) {
    if (position <= through) keys.push_back(key);
  }
  return keys;
}

bool SourceKeys::is_current(KeyId id) const {
  return std::ranges::count(current_, id, &PublicKey::id) > 0;
}

Status SourceKeys::check(const SpanProof& proof, gateway::Checked checked) const {
  std::vector<PublicKey> keys = current_;
  std::ranges::copy(retired_after(proof.span.range.last), std::back_inserter(keys));
  const bool holds =
      proof.is_by_packets()
          ? checked == gateway::Checked::by_this_process && proof.signatures.size() == 1 &&
                std::ranges::count(keys, proof.signatures[0].first, &PublicKey::id) > 0
          : proof.is_signed_by(source_, keys);
  if (holds) return ok();
  return forbidden("no key of {} proves the span of positions {} to {}", source_,
                   proof.span.range.after + 1, proof.span.range.last);
}

Position furthest_position(const SourceRecord& record, const ReplicaReport& replica) {
  Position furthest = replica.signed_through;
  const auto note = [&](Position position) { furthest = std::max(furthest, position); };
  const auto note_path = [&](const Path& path) {
    note(path.head.head.position);
    for (const Tip& tip : path.set_aside) note(tip.landmark.position);
  };
  note_path(record.path);
  for (const BreakRecord& ruled : record.breaks) note(ruled.facts.old_last);
  for (const Landmark& end : record.discarded) note(end.position);
  for (const Choice& choice : replica.choices) note_path(choice.path);
  for (const LeftRun& run : replica.left_out) note(run.last.position);
  return furthest;
}

}  // namespace weir::office
