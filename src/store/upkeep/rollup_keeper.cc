#include "store/upkeep/rollup_keeper.h"

#include "base/log.h"
#include "store/cold/cold_file.h"
#include "store/cold/object_name.h"
#include "store/read/make_rollup.h"
#include "store/upkeep/merger.h"

namespace weir::storage {
namespace {

constexpr Duration kRestAfterFailure = 1min;
// A search goes on past the first rollup that is lacking, since a peer may have older ones.
constexpr size_t kLackingMax = 256;

bool is_cold(const Piece& piece) { return piece.stored.cold != nullptr; }
bool is_whole(const RollupFile& file) { return file.cold_bytes == 0 && !file.rollup->is_damaged(); }

}  // namespace

// Two threads serve all chains of a node.
RollupKeeper::RollupKeeper(History& history, Merger& merger, const ColdKeeper& cold)
    : history_(history),
      context_(history.context()),
      merger_(merger),
      cold_(cold),
      lane_(fmt::format("rollup{}", checksum(context_.options.source) % 2), Priority::tidy),
      folder_(std::make_shared<RollupFolder>(context_.fs, context_.options.folder,
                                             context_.options.source, context_.options.cold)) {
  context_.rollups = this;
}

bool RollupKeeper::has_cold_store() const {
  const std::shared_ptr<ColdStore>& store = context_.options.cold;
  return store && store->outage().ok() && !cold_.leave().office.empty();
}

std::vector<RollupPtr> RollupKeeper::rollups() const {
  std::vector<RollupPtr> all(files_.size());
  std::ranges::transform(files_, all.begin(), &RollupFile::rollup);
  return all;
}

const RollupFile& RollupKeeper::file_of(const Cover& cover) const {
  return *std::ranges::find(files_, cover.rollup, &RollupFile::rollup);
}

const RollupFile* RollupKeeper::whole_file(std::string_view name) const {
  const std::optional<RollupName> parsed = RollupName::parse(name);
  const auto found = std::ranges::find_if(files_, [&](const RollupFile& file) {
    return file.rollup->name() == parsed && is_whole(file);
  });
  return found == files_.end() ? nullptr : &*found;
}

std::vector<RollupPtr> RollupKeeper::whole_rollups() const {
  std::vector<RollupPtr> whole;
  for (const RollupFile& file : files_) {
    if (is_whole(file)) whole.push_back(file.rollup);
  }
  return whole;
}

// Not on the lane that makes rollups, where it could wait a long time for another chain's.
void RollupKeeper::take(std::string_view name, Draft draft, Callback<Status> done) {
  context_.runtime.offload(
      Lane("rollup-copies", Priority::bulk),
      [folder = folder_, name = RollupName::parse(name).value(), draft = std::move(draft)] {
        return folder->move_in(name, draft.path, draft.file);
      },
      lifetime_.guard([this, done = std::move(done)](Result<RollupFile> file) mutable {
        const Status status = file.status();
        if (file.ok()) keep(*std::move(file));
        done(status);
      }));
}

void RollupKeeper::suspect(std::string_view name) {
  const RollupFile* file = whole_file(name);
  if (file == nullptr) return;
  context_.runtime.on_lane(lane_, [rollup = file->rollup] {
    if (const Status checked = rollup->check(); !checked.ok()) rollup->blame(checked).IgnoreError();
  });
}

bool RollupKeeper::waits() { return context_.disk_is_low || merger_.compaction_is_delayed(); }

void RollupKeeper::advance() {
  if (!context_.options.compact || !slot_.is_free(now())) return;
  std::erase_if(retired_, [this](const auto& one) {
    if (!one.first.expired()) return false;
    context_.runtime.on_lane(lane_,
                             [folder = folder_, path = one.second] { folder->remove(path); });
    return true;
  });
  std::vector<uint64_t> state = history_.snapshots().state_of_files();
  const auto is_damaged = [](const RollupFile& file) { return file.rollup->is_damaged(); };
  state.insert(state.end(), {has_cold_store(), cold_.leave().may_delete, waits(),
                             context_.disk_is_low, std::ranges::any_of(files_, is_damaged)});
  if (state == searched_state_ && now() < search_anyway_at_) return;
  searched_state_ = std::move(state);
  std::erase_if(retry_at_, [this](const auto& one) { return now() >= one.second; });
  search_anyway_at_ = Duration::max();
  for (const auto& [range, time] : retry_at_) search_anyway_at_ = std::min(search_anyway_at_, time);

  retire_needless();
  search(true);
}

// Copying costs so little that it does not wait for a catch-up's end, as other work does.
void RollupKeeper::search(bool asks_peers) {
  asks_peers = asks_peers && context_.copy_rollups;
  const bool only_copies = waits();
  if (context_.options.rollup_seals == 0 || context_.disk_is_low || (only_copies && !asks_peers))
    return;
  const SnapshotPtr snapshot = history_.snapshot();
  const auto bytes_of = [this](const Cover& cover) {
    return std::max(file_of(cover).local_bytes, file_of(cover).cold_bytes);
  };
  Lack lack;
  for_each_run(history_, snapshot->parts(), bytes_of, [&](const RollupRun& run) {
    return visit(snapshot->parts(), run, only_copies, lack) ||
           (!lack.to_sum_up.empty() && (!asks_peers || lack.names.size() >= kLackingMax));
  });
  if (slot_.busy) return;
  if (asks_peers && !lack.names.empty()) {
    return ask_peers(std::move(lack.names), !only_copies && !lack.to_sum_up.empty());
  }
  if (!lack.to_sum_up.empty()) return make(std::move(lack.to_sum_up));
  if (!only_copies) sweep_cold(snapshot->parts());
}

void RollupKeeper::ask_peers(std::vector<std::string> names, bool would_make) {
  slot_.busy = true;
  context_.copy_rollups(std::move(names), would_make, lifetime_.guard([this](const Status& copied) {
    slot_.busy = false;
    if (searched_state_.empty()) return advance();  // some have come
    if (!copied.ok() && !absl::IsNotFound(copied)) return search(false);
    search_anyway_at_ = now();  // at the next tick
  }));
}

void RollupKeeper::load() {
  if (!context_.options.compact) return;
  files_ = folder_->load().value_or(std::vector<RollupFile>());
  history_.snapshots().set_rollups(rollups());
}

// Those that are damaged, are of files that have changed, or lie inside another.
void RollupKeeper::retire_needless() {
  if (files_.empty()) return;
  const auto covers = history_.snapshot()->parts().covers;
  figures_ = {};
  const size_t count = std::erase_if(files_, [&](const RollupFile& file) {
    const auto cover = std::ranges::find(*covers, file.rollup, &Cover::rollup);
    if (file.rollup->is_damaged()) {
      log::warning("{} is damaged, and is made again", file.path);
      context_.runtime.on_lane(lane_, [folder = folder_, file] { folder->distrust(*file.rollup); });
    } else if (cover != covers->end()) {
      figures_.local_bytes += file.local_bytes;
      figures_.cold_bytes += file.cold_bytes;
      figures_.covered_files += cover->end - cover->begin;
      return false;
    } else if (history_.working_era() < history_.breaks().size() ||
               history_.newest().era().held().files > 0) {
      return false;  // its files may be waiting behind a gap
    }
    retired_.emplace_back(file.rollup, file.path);
    return true;
  });
  if (count > 0) history_.snapshots().set_rollups(rollups());
}

// True if it has begun some work with the cold store. Otherwise it notes what is lacking.
bool RollupKeeper::visit(const SnapshotParts& parts, const RollupRun& run, bool waits, Lack& lack) {
  const auto first = parts.pieces.begin() + static_cast<ptrdiff_t>(run.begin);
  const auto end = parts.pieces.begin() + static_cast<ptrdiff_t>(run.end);
  const bool belongs_in_cold = run.is_final && is_cold(*first) && is_cold(*std::prev(end));
  if ((run.cover != nullptr && (waits || !belongs_in_cold || file_of(*run.cover).cold_bytes > 0)) ||
      (is_cold(*first) && !has_cold_store())) {
    return false;
  }
  std::vector<Piece> pieces(first, end);
  const RollupName name = name_of(pieces);
  if (retry_at_.contains(name.range)) return false;
  const bool is_missing = not_in_cold_store_.contains(name.range);
  const std::string& office = cold_.leave().office;
  if (run.cover != nullptr && is_missing) {
    start(name, [rollup = run.cover->rollup, office](RollupFolder& folder) {
      return folder.upload(*rollup, office);
    });
  } else if (belongs_in_cold && !is_missing) {
    // A restored office finds those of the one whose files it reads.
    std::vector offices{office};
    const auto object = ObjectName::parse(first->stored.cold->object().key);
    if (object && object->office != office) offices.push_back(object->office);
    start(name, [name, offices](RollupFolder& folder) { return folder.adopt(name, offices); });
  } else {
    // A compacted file is the one run at several sizes.
    if (lack.names.empty() || lack.names.back() != name.text()) lack.names.push_back(name.text());
    if (run.is_small_step && lack.to_sum_up.empty()) lack.to_sum_up = std::move(pieces);
  }
  return slot_.busy;
}

void RollupKeeper::make(std::vector<Piece> files) {
  Progress goes_on = [is_wanted = std::weak_ptr(is_wanted_)] {
    return is_wanted.expired() ? unavailable("the store is closed") : ok();
  };
  const RollupName name = name_of(files);
  start(name, [=, files = std::move(files), smaller = rollups()](RollupFolder& folder) {
    return folder.write(name, [&](File& out) { return make_rollup(files, smaller, out, goes_on); });
  });
}

void RollupKeeper::start(const RollupName& name, Job job) {
  slot_.busy = true;
  context_.runtime.offload(
      lane_, [folder = folder_, job = std::move(job)]() mutable { return job(*folder); },
      lifetime_.guard([this, name](Result<RollupFile> file) {
        slot_.busy = false;
        searched_state_.clear();
        if (!file.ok()) return note_failure(name, file.status());
        if (file->cold_bytes > 0) not_in_cold_store_.erase(name.range);
        keep(*std::move(file));
        advance();
      }));
}

void RollupKeeper::keep(RollupFile file) {
  files_.push_back(std::move(file));
  history_.snapshots().set_rollups(rollups());
  searched_state_.clear();
}

void RollupKeeper::note_failure(const RollupName& name, const Status& failure) {
  if (absl::IsNotFound(failure) && not_in_cold_store_.insert(name.range).second) return advance();
  log::warning("{}: cannot make or store a rollup: {}", context_.options.source,
               message_of(failure));
  retry_at_[name.range] = now() + kRestAfterFailure * (1 + std::ssize(retry_at_));
}

// Deletes the cold rollups whose files have expired or been thinned, or that lie inside another.
void RollupKeeper::sweep_cold(const SnapshotParts& parts) {
  const ColdLeave& leave = cold_.leave();
  const std::pair state(cold_.erasure_digest(), figures_.cold_bytes);
  if (!has_cold_store() || !leave.sweeps || !leave.may_delete || state.first == 0 ||
      std::exchange(swept_, state) == state) {
    return;
  }
  context_.runtime.on_lane(
      lane_, [folder = folder_, objects = context_.options.cold->objects(), office = leave.office,
              pieces = std::vector(parts.pieces.begin(), parts.pieces.end())] {
        const auto listed = folder->list_cold(office);
        if (!listed.ok()) return;  // until the next file expires
        std::vector<RollupPtr> named;
        for (const auto& [name, object] : *listed) {
          named.push_back(std::make_shared<Rollup>(name, nullptr, nullptr));
        }
        const auto covers = find_covers(pieces, named);
        const auto name_in = [](const Cover& cover) { return cover.rollup->name(); };
        for (const auto& [name, object] : *listed) {
          if (std::ranges::count(*covers, name, name_in) == 0)
            objects->remove(object.key).IgnoreError();
        }
      });
}

}  // namespace weir::storage
