#include "plant/interim/copies.h"

#include "base/log.h"
#include "base/record_file.h"
#include "base/record_log.h"

namespace weir::interim {
namespace {

constexpr Framing<uint16_t> kFraming{"WEIRINTM", 1};
constexpr size_t kPartBytes = size_t{1} << 20;

struct Head {
  uint64_t hash = 0;
  int64_t wall_ns = 0;
};

std::string lane_of(InterimId id) { return fmt::format("interim {:x}", id); }

}  // namespace

// Opening reads every record, so that waits until one is wanted.
class Copies::File {
 public:
  File(FileSystem& fs, std::string folder) : fs_(fs), folder_(std::move(folder)) {}

  Status create(const Interim& interim) {
    WEIR_TRY(open());
    return publish_file(fs_, folder_ + "/about", wrap_record(kFraming, interim));
  }

  Status append(LogMark after, const std::vector<InterimWrite>& writes) {
    return use([&]() -> Status {
      if (records_->next() != after.position.value + 1) return corrupt("{} has changed", folder_);
      for (const InterimWrite& write : writes) {
        after = mark_after(after, write);
        WEIR_TRY(records_->append(wire::encode(Head{after.hash, write.wall_ns}), *write.entry));
      }
      return records_->sync();
    });
  }

  Result<Part> read(LogMark after) {
    Part part;
    WEIR_TRY(use([&]() -> Status {
      size_t bytes = 0;
      while (after.position.value + 1 >= records_->first() &&
             after.position.value + 1 < records_->next()) {
        WEIR_ASSIGN(const std::string record, records_->read(after.position.value + 1));
        bytes += record.size();
        part.has_more = bytes > kPartBytes && !part.writes.empty();
        if (part.has_more) break;
        ByteReader in(record);
        Head head;
        wire::read(in, head);
        const InterimWrite write{head.wall_ns, share(std::string(in.rest()))};
        after = mark_after(after, write);
        if (after.hash != head.hash) break;
        part.writes.push_back(write);
      }
      return ok();
    }));
    part.is_damaged = was_cut_;
    return part;
  }

  Status drop(const Moved& moved) {
    if (!moved.is_all) {
      return records_ ? use([&] { return records_->trim_before(moved.through.position.value + 1); })
                      : ok();
    }
    records_.reset();
    WEIR_TRY(fs_.remove(folder_ + "/about"));
    return fs_.remove(folder_);
  }

 private:
  Status open() {
    if (records_) return ok();
    WEIR_ASSIGN(records_,
                RecordLog::open(fs_, {.folder = folder_ + "/writes", .cut_at_damage = true},
                                [](uint64_t, std::string_view) { return ok(); }));
    was_cut_ = was_cut_ || !records_->damage().ok();
    return ok();
  }

  // After a failure, only opening again finds out what the disk holds.
  Status use(absl::FunctionRef<Status()> work) {
    WEIR_TRY(open());
    const Status status = work();
    if (!status.ok()) records_.reset();
    return status;
  }

  FileSystem& fs_;
  std::string folder_;
  std::unique_ptr<RecordLog> records_;
  bool was_cut_ = false;
};

Result<Copies> Copies::open(Environment environment, std::string folder) {
  Copies copies(environment, std::move(folder));
  const Result<std::vector<std::string>> names = environment.fs.list(copies.folder_);
  if (absl::IsNotFound(names.status())) return copies;
  WEIR_TRY(names.status());
  for (const std::string& name : *names) {
    const std::string path = fmt::format("{}/{}", copies.folder_, name);
    const Result<std::string> bytes = read_file(environment.fs, path + "/about");
    if (absl::IsNotFound(bytes.status())) {
      // A crash came while it was being made or removed.
      environment.fs.remove(path).IgnoreError();
      continue;
    }
    WEIR_TRY(bytes.status());
    const Result<Interim> interim = unwrap_record<Interim>(kFraming, *bytes, path);
    if (interim.ok()) {
      copies.copies_[interim->id] = copies.copy_of(*interim);
    } else if (absl::IsDataLoss(interim.status())) {
      log::error("leaving an interim to its other copy: {}", message_of(interim.status()));
    } else {
      return interim.status();
    }
  }
  return copies;
}

Copies::Copy Copies::copy_of(const Interim& interim) const {
  return {interim,
          std::make_shared<File>(environment_.fs, fmt::format("{}/{:016x}", folder_, interim.id))};
}

std::vector<Interim> Copies::all() const {
  std::vector<Interim> all;
  all.reserve(copies_.size());
  for (const auto& [id, copy] : copies_) all.push_back(copy.interim);
  return all;
}

std::set<InterimId> Copies::ids() const {
  std::set<InterimId> ids;
  for (const auto& [id, copy] : copies_) ids.insert(id);
  return ids;
}

void Copies::create(const Interim& interim, Callback<Status> done) {
  const Copy copy = copy_of(interim);
  environment_.runtime.offload(
      lane_of(interim.id), [copy] { return copy.file->create(copy.interim); },
      lifetime_.guard([this, copy, done = std::move(done)](const Status& created) mutable {
        if (created.ok()) copies_[copy.interim.id] = copy;
        done(created);
      }));
}

void Copies::append(InterimId id, LogMark after, std::vector<InterimWrite> writes,
                    Callback<Status> done) {
  environment_.runtime.offload(
      lane_of(id),
      [file = copies_.at(id).file, after, writes = std::move(writes)] {
        return file->append(after, writes);
      },
      lifetime_.guard(std::move(done)));
}

void Copies::read(InterimId id, LogMark after, Callback<Result<Part>> done) {
  if (!copies_.contains(id)) return done(Part{});
  environment_.runtime.offload(
      lane_of(id), [file = copies_.at(id).file, after] { return file->read(after); },
      lifetime_.guard(std::move(done)));
}

void Copies::drop(InterimId id, const Moved& moved) {
  if (!copies_.contains(id)) return;
  environment_.runtime.on_lane(lane_of(id), [file = copies_.at(id).file, moved] {
    const Status dropped = file->drop(moved);
    if (!dropped.ok()) log::warning("{}", message_of(dropped));
  });
  if (moved.is_all) copies_.erase(id);
}

}  // namespace weir::interim
