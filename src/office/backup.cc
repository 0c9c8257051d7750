#include "office/backup.h"

#include "base/damage.h"
#include "office/cluster/kinship.h"
#include "office/cluster/state_file.h"
#include "store/backup/cold_copy.h"
#include "store/backup/pool_copy.h"

namespace weir::office {
namespace {

// A node that was frozen in mid-backup may wake after another has taken over, and one
// whose connection broke goes on. So each change to the
// folder first looks whether this run is still the newest.
//
// Nor does any change follow a failed read. A store does without such a file, since its peers have
// it. A backup's may be the only copy, and may read again later.
class FencedFileSystem final : public FileSystem {
 public:
  FencedFileSystem(FileSystem& fs, const std::string& folder, std::string word,
                   std::function<void()> on_step)
      : fs_(fs), folder_(fs, folder), word_(std::move(word)), on_step_(std::move(on_step)) {}

  Status check() const {
    on_step_();
    return unread_.ok() ? folder_.check_mark(word_) : unread_;
  }

  Result<std::shared_ptr<File>> open(const std::string& path, OpenMode mode) override {
    if (mode != OpenMode::read) WEIR_TRY(check());
    Result<std::shared_ptr<File>> file = fs_.open(path, mode);
    WEIR_TRY(is_bad_sector(file.status()) ? note_read(file.status()) : file.status());
    return std::make_shared<FencedFile>(*std::move(file), *this);
  }
  Result<std::vector<std::string>> list(const std::string& folder) override {
    return fs_.list(folder);
  }
  Status rename(const std::string& from, const std::string& to) override {
    WEIR_TRY(check());
    return fs_.rename(from, to);
  }
  Status link(const std::string& from, const std::string& to) override {
    WEIR_TRY(check());
    return fs_.link(from, to);
  }
  Status remove(const std::string& path) override {
    WEIR_TRY(check());
    return fs_.remove(path);
  }
  Status make_folder(const std::string& folder) override {
    WEIR_TRY(check());
    return fs_.make_folder(folder);
  }
  Status sync_folder(const std::string& folder) override { return fs_.sync_folder(folder); }
  Result<DiskSpace> space(const std::string& folder) override { return fs_.space(folder); }

 private:
  class FencedFile final : public File {
   public:
    FencedFile(std::shared_ptr<File> file, FencedFileSystem& fence)
        : file_(std::move(file)), fence_(fence) {}

    Status read_into(uint64_t offset, char* out, size_t size) const override {
      return fence_.note_read(file_->read_into(offset, out, size));
    }
    Status write(uint64_t offset, std::string_view bytes) override {
      WEIR_TRY(fence_.check());
      return file_->write(offset, bytes);
    }
    Status truncate(uint64_t size) override {
      WEIR_TRY(fence_.check());
      return file_->truncate(size);
    }
    Status sync() override { return file_->sync(); }
    Result<uint64_t> size() const override { return file_->size(); }

   private:
    std::shared_ptr<File> file_;
    FencedFileSystem& fence_;
  };

  Status note_read(const Status& read) {
    on_step_();
    if (read.ok() || absl::IsDataLoss(read)) return read;
    unread_.Update(
        io_error("{}. If it stays so, move that file out of the folder, and back up again",
                 message_of(read)));
    return unread_;
  }

  FileSystem& fs_;
  BackupFolder folder_;
  std::string word_;
  std::function<void()> on_step_;
  Status unread_;
};

std::string describe(const storage::ColdCopy::Counts& cold) {
  std::string text;
  if (cold.kept + cold.copied > 0) {
    text = fmt::format("\n  It has copies of {} cold files, of which {} were downloaded now",
                       cold.kept + cold.copied, cold.copied);
  }
  if (cold.left_out > 0) {
    text +=
        fmt::format("\n  {} files are only in the cold store, so this backup does not protect them",
                    cold.left_out);
  }
  if (cold.has_only_copies) {
    text += "\n  The cold store has lost files that this backup has. Run `weir cold put-back`";
  }
  return text;
}

// Every command is in the audit trail, with each amendment and each version of the catalog.
bool has_every_command_of(const Directory& one, const Directory& other) {
  return std::ranges::mismatch(one.audit, other.audit).in2 == other.audit.end();
}

std::set<std::string> urls_in(const Directory& directory) {
  std::set<std::string> urls;
  for (const auto& [name, node] : directory.nodes) urls.insert(node.url);
  return urls;
}

Status check_faults(const storage::ColdCopy::Counts& cold, const BackupReport& report) {
  if (!report.lost_from_pool.empty()) {
    return refused(
        "the chain is backed up, but {} files of its pool are lost, such as {}. No later run will "
        "report this",
        report.lost_from_pool.size(), report.lost_from_pool.front());
  }
  WEIR_TRY(at("only the hot files are backed up", cold.outage));
  if (cold.damaged.empty()) return ok();
  return refused(
      "the rest is backed up, but {} files are missing or damaged in the cold store, such as {}",
      cold.damaged.size(), *cold.damaged.begin());
}

}  // namespace

void ChainBackup::prepare(Office& office, const std::string& source,
                          Callback<Result<ChainBackup>> done) {
  auto read = [&office, source, done = std::move(done)]() mutable {
    office.read_through_quorum(
        source, [&office, done = std::move(done)](const Result<OfficeStore*>& store) mutable {
          if (!store.ok()) return done(store.status());
          Directory directory = office.directory();
          directory.cold = office.cold().identity().record();
          if (directory.cold.peer_urls.empty()) return done(unavailable("this node is starting"));
          done(ChainBackup(*office.replica((*store)->source()), std::move(directory)));
        });
  };
  const Identity& identity = office.cold().identity();
  const auto naming = identity.name().empty() ? identity.next_command() : std::nullopt;
  if (!naming) return read();
  // An office whose directory has no leader gets no name, and is known by its addresses alone.
  office.run(*naming, [read = std::move(read)](const auto& /*outcome*/) mutable { read(); });
}

std::optional<OfficeCommand> ChainBackup::note() const {
  if (directory_.backed_up && directory_.amendment_not_backed_up() == nullptr) return std::nullopt;
  return OfficeCommand{.verb = "backed-up",
                       .arguments = {{"events", fmt::to_string(directory_.audit.size())}}};
}

// A folder is its writer's. It passes to an office that has been restored in that one's place, but
// not to a second office or a drill, which run beside it.
Status ChainBackup::check_writer(const BackupFolder& folder, const Directory& saved) const {
  const auto& [name, urls] = saved.cold;
  const bool is_writer = !name.empty() && name == directory_.cold.name;
  const bool is_in_its_place = urls.empty() ? share_most(urls_in(saved), urls_in(directory_))
                                            : share_most(urls, directory_.cold.peer_urls);
  if (!is_writer && !is_in_its_place) {
    return refused(
        "{} holds the backup of another office, or of this one before it was restored or copied to "
        "other addresses. Keep that folder, and back up to an empty one",
        folder.path());
  }
  // The writer's own node may be a command behind the one that wrote last.
  if (has_every_command_of(directory_, saved) ||
      (is_writer && has_every_command_of(saved, directory_))) {
    return ok();
  }
  const AuditEvent& lacked = *std::ranges::mismatch(directory_.audit, saved.audit).in2;
  return refused(
      "{} holds commands that this office lacks, such as `{}` of {}, as after a restore from an "
      "older backup. Keep that folder, and back up to an empty one",
      folder.path(), lacked.action, format_wall(lacked.wall_ns));
}

// One directory serves all chains, so it must suit those that this node does not write.
Status ChainBackup::check_directory(FileSystem& fs, const BackupFolder& folder,
                                    const Directory& saved) {
  WEIR_ASSIGN(const std::set<std::string> sources, folder.sources());
  const auto goes_on_from_it = [&] {
    return may_have_been_restored_from(directory_, saved) && sources.contains(source_) &&
           store_.check_history(fs, folder.chain(source_)).ok();
  };
  if (!sources.empty() && !are_of_one_office(directory_, saved) && !goes_on_from_it()) {
    return refused("{} holds the backup of another office; back up to an empty folder",
                   folder.path());
  }
  for (const std::string& source : sources) {
    WEIR_ASSIGN(const BackupOutline chain, outline_backup(fs, folder.chain(source)));
    const auto fits = [&](const Directory& directory) {
      const auto record = directory.sources.find(source);
      return record != directory.sources.end() && knows_breaks_of(record->second, chain);
    };
    if (fits(directory_) || !fits(saved)) continue;
    return refused(
        "{} holds {} of {} that this office lacks, as after a restore from an older backup. Keep "
        "that folder, and back up to an empty one",
        folder.path(), directory_.sources.contains(source) ? "a lineage" : "the chain", source);
  }
  return sources.empty() && saved.audit.empty() ? ok() : check_writer(folder, saved);
}

// It goes before the chain, and after all that could refuse the run. A restore leaves out the
// breaks that a chain has yet to get.
Status ChainBackup::save_directory(FileSystem& fs, const BackupFolder& folder) {
  const Result<Directory> saved = folder.directory();
  if (!absl::IsDataLoss(saved.status())) {
    WEIR_TRY(saved.status());
    WEIR_TRY(check_directory(fs, folder, *saved));
  } else if (const auto noted = folder.contents(); noted.ok() && !noted->writer.peer_urls.empty()) {
    WEIR_TRY(check_writer(folder, {.cold = noted->writer}));
  }
  WEIR_TRY(store_.check_history(fs, folder.chain(source_)));
  if (!saved.ok() || has_every_command_of(directory_, *saved)) return folder.save(directory_);
  Directory fuller = *saved;
  fuller.sources.insert(directory_.sources.begin(), directory_.sources.end());
  fuller.merge_access(directory_.access);
  return folder.save(fuller);
}

// Once a damaged file has been moved out of one, what follows that file needs a folder of its own.
Status ChainBackup::split_asides(FileSystem& fs, const BackupFolder& folder,
                                 const Backup::NewFolder& aside) const {
  Status outcome;
  for (const BackupFolder& earlier : folder.asides(source_)) {
    const Result<Directory> own = earlier.mend_aside(directory_);
    outcome.Update(own.status());
    if (!own.ok()) continue;
    const auto record = own->sources.find(source_);
    const Result<Split> split = split_at_holes(
        fs, earlier.chain(source_),
        record == own->sources.end() ? std::vector<LineageBreak>() : breaks_of(record->second),
        aside);
    outcome.Update(split.status());
    if (!split.ok() || !split->had_lost_spans) continue;
    outcome.Update(
        refused("the chain is backed up, but files are missing from {}, and their rows are lost. "
                "The others can be restored, and no later run will report this",
                earlier.path()));
  }
  return outcome;
}

Result<std::string> ChainBackup::write(FileSystem& unfenced, const std::string& path,
                                       const std::string& word, bool prune,
                                       const std::function<void()>& on_step) {
  FencedFileSystem fs(unfenced, path, word, on_step);
  const BackupFolder folder(fs, path);
  std::string notes;
  const Backup::NewFolder aside = [&]() -> Result<std::string> {
    WEIR_ASSIGN(const BackupFolder made, folder.begin_aside(source_, directory_));
    notes += fmt::format("\n  Rows that no longer fit into one history with the office's are in {}",
                         made.path());
    return made.chain(source_);
  };
  const auto save_states = [&](const std::string& chain) {
    WEIR_TRY(fs.make_folder(folder_of(PoolMemory::path_in(chain))));
    WEIR_TRY(save_state(fs, PoolMemory::path_in(chain), heads_));
    return save_state(fs, chain + "/" + CompleteThrough::Saved::kFileName, through_);
  };
  store_.on_draft(save_states);
  const auto run = [&]() -> Result<BackupReport> {
    WEIR_TRY(fs.check());
    WEIR_TRY(save_directory(fs, folder));
    WEIR_TRY(folder.begin_contents());
    const std::string chain = folder.chain(source_);
    storage::ColdCopy cold(
        fs, path, source_, store_.cold_store(), [&] { return folder.chain_and_asides(source_); },
        folder.contents().value_or(BackupContents{}).cold[source_]);
    WEIR_ASSIGN(const storage::ColdCopy::Counts counts,
                cold.add(store_.cold_files(), directory_.cold.name, copies_cold_files_));
    store_.distrust(counts.distrusted, counts.outage);
    notes += describe(counts);
    if (prune && !counts.is_faultless()) {
      prune = false;
      notes += "\n  Nothing is pruned while the cold store has a fault";
    }
    if (!folder.lost_asides(source_).empty()) {
      WEIR_TRY(storage::forget_what_was_set_aside(fs, chain));
    }
    WEIR_ASSIGN(BackupReport report,
                prune ? store_.write_and_prune(fs, chain, aside) : store_.write(fs, chain, aside));
    WEIR_TRY(save_states(chain));
    Status outcome = split_asides(fs, folder, aside);
    outcome.Update(check_faults(counts, report));
    if (prune && outcome.ok() && folder.lost_asides(source_).empty()) {
      outcome = folder.prune_asides(source_);
      if (outcome.ok()) outcome = cold.prune();
    }
    outcome.Update(folder.note_contents(source_, directory_.cold, cold.inventory()));
    WEIR_TRY(outcome);
    if (prune && !folder.asides(source_).empty()) {
      notes +=
          fmt::format("\n  The folders in {} stay until you remove them", folder.earlier(source_));
    }
    return report;
  };
  const Result<BackupReport> report = run();
  // The files that it has read are closed while the file system that opened them lives.
  store_.close_folder();
  if (!report.ok()) return Status(report.status().code(), message_of(report.status()) + notes);
  if (report->had_lost_spans) {
    notes += "\n  Files were missing from the backup, and the office has erased their rows";
  }
  return fmt::format("{}: through position {}; {} files kept, {} files and {} bytes copied{}{}",
                     source_, report->position, report->files_kept, report->files_copied,
                     report->bytes_copied, prune ? "; pruned" : "", notes);
}

}  // namespace weir::office
