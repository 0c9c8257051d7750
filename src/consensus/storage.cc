#include "consensus/storage.h"

#include "base/damage.h"
#include "base/framing.h"
#include "base/wire.h"

namespace weir::raft {
namespace {

constexpr Framing<uint32_t> kFraming{"WRFT", 1};

// Splits a record into its head and payload.
Result<std::pair<EntryHead, std::string_view>> parse(std::string_view record) {
  ByteReader in(record);
  EntryHead head;
  wire::read(in, head);
  if (!in.ok()) return corrupt("malformed log entry");
  return std::pair(head, in.rest());
}

}  // namespace

Result<Storage::Opened> Storage::open(bool cut_at_damage, bool cut_at_bad_sector,
                                      const Point& floor) {
  failed_ = true;
  Opened opened;
  WEIR_TRY(fs_.make_folder(folder_));
  // A process that was killed may have left a state that a power cut would still undo.
  WEIR_TRY(fs_.sync_folder(folder_));
  Result<State> state = read_state();
  if (state.ok() && *state == State() && floor.position > Position{}) {
    state = corrupt("{}/state is missing", folder_);
  }
  const bool given_up = is_bad_sector(state.status()) && cut_at_bad_sector;
  if ((absl::IsDataLoss(state.status()) || given_up) && cut_at_damage) {
    opened.damage = state.status();
    state = State{.base = floor};
    WEIR_TRY(write_state(*state));
  }
  WEIR_ASSIGN(state_, std::move(state));
  opened.stored = {state_.term, state_.base};
  WEIR_TRY(open_records(cut_at_damage, cut_at_bad_sector, opened));
  if (state_.base.position + opened.stored.heads.size() < floor.position) {
    opened.damage.Update(corrupt("{}: entry {} is missing", folder_, floor.position));
    if (!cut_at_damage) return opened.damage;
    WEIR_TRY(write_state({state_.term, floor}));
    WEIR_TRY(records_->restart_at(floor.position.value + 1));
    opened.stored = {state_.term, floor};
  }
  opened.stored.was_cut = !opened.damage.ok();
  failed_ = false;
  return opened;
}

Status Storage::peek(FileSystem& fs, const std::string& folder,
                     absl::FunctionRef<void(const EntryHead&, std::string_view)> visit) {
  return RecordLog::peek(fs, folder + "/entries", [&](uint64_t, std::string_view record) -> Status {
    WEIR_ASSIGN(const auto entry, parse(record));
    visit(entry.first, entry.second);
    return ok();
  });
}

Status Storage::open_records(bool cut_at_damage, bool cut_at_bad_sector, Opened& opened) {
  std::vector<EntryHead>& heads = opened.stored.heads;
  const Point& base = state_.base;
  const auto visit = [&](uint64_t number, std::string_view record) -> Status {
    if (number != base.position.value + heads.size() + 1) return ok();
    WEIR_ASSIGN(const auto entry, parse(record));
    if (follows(heads.empty() ? base : heads.back().point, entry.first, entry.second)) {
      heads.push_back(entry.first);
    }
    return ok();
  };
  const auto retire = [this](std::shared_ptr<File> file) {
    runtime_.on_lane({"log-close", Priority::bulk},
                     [file = std::move(file)]() mutable { file.reset(); });
  };
  const RecordLog::Options options{folder_ + "/entries", segment_bytes_, cut_at_damage, retire,
                                   cut_at_bad_sector};
  WEIR_ASSIGN(records_, RecordLog::open(fs_, options, visit));
  opened.damage.Update(records_->damage());

  // Records that do not continue from the base were being replaced by it at a crash.
  const uint64_t next = base.position.value + heads.size() + 1;
  if (records_->first() <= next && next <= records_->next()) return records_->truncate_from(next);
  if (records_->first() > next) {
    opened.damage.Update(corrupt("{}: entry {} is missing", folder_, next));
    if (!cut_at_damage) return opened.damage;
  }
  return records_->restart_at(next);
}

Status Storage::write(const Write& write) {
  if (failed_) WEIR_TRY(open(false).status());
  const Status status = try_write(write);
  failed_ = !status.ok();
  return status;
}

Status Storage::try_write(const Write& write) {
  const uint64_t next = write.after.value + 1;
  const bool base_moved = write.base != state_.base;
  if (const State state{write.term, write.base}; state != state_) WEIR_TRY(write_state(state));
  if (base_moved && write.after == write.base.position) WEIR_TRY(records_->restart_at(next));
  WEIR_TRY(records_->trim_before(write.base.position.value + 1));
  if (next < records_->first() || next > records_->next()) {
    return corrupt("{}: entries before {} have vanished", folder_, next);
  }
  WEIR_TRY(records_->truncate_from(next));
  for (const Entry& entry : write.entries) {
    WEIR_TRY(records_->append(wire::encode(entry.head), *entry.payload));
  }
  return records_->sync();
}

Status Storage::fill(std::vector<Entry>& entries) const {
  for (Entry& entry : entries) {
    if (entry.payload) continue;
    WEIR_ASSIGN(std::string record, records_->read(entry.position().value));
    WEIR_ASSIGN(const auto stored, parse(record));
    if (stored.first.point != entry.head.point) {
      return corrupt("{}: entry {} has changed on disk", folder_, entry.position());
    }
    record.erase(0, record.size() - stored.second.size());
    entry.payload = share(std::move(record));
  }
  return ok();
}

Result<Storage::State> Storage::read_state() const {
  const std::string path = folder_ + "/state";
  const Result<std::string> bytes = read_file(fs_, path);
  if (absl::IsNotFound(bytes.status())) return State();
  WEIR_TRY(bytes.status());
  WEIR_ASSIGN(const std::string_view body, kFraming.unwrap(*bytes, path));
  return wire::decode<State>(body);
}

Status Storage::write_state(const State& state) {
  WEIR_TRY(publish_file(fs_, folder_ + "/state", kFraming.wrap(wire::encode(state))));
  state_ = state;
  return ok();
}

}  // namespace weir::raft
