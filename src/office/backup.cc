#include "office/backup.h"

#include "base/damage.h"
#include "office/cluster/kinship.h"
#include "office/cluster/state_file.h"
#include "store/backup/cold_copy.h"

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
  return text;
}

}  // namespace

void ChainBackup::prepare(Office& office, const std::string& source,
                          Callback<Result<ChainBackup>> done) {
  office.read_through_quorum(
      source, [&office, done = std::move(done)](const Result<OfficeStore*>& store) mutable {
        if (!store.ok()) return done(store.status());
        done(ChainBackup(*office.replica((*store)->source()), office.directory()));
      });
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
  return ok();
}

// It goes before the chain, and after all that could refuse the run. A restore leaves out the
// breaks that a chain has yet to get.
Status ChainBackup::save_directory(FileSystem& fs, const BackupFolder& folder) {
  const Result<Directory> saved = folder.directory();
  if (!absl::IsDataLoss(saved.status())) {
    WEIR_TRY(saved.status());
    WEIR_TRY(check_directory(fs, folder, *saved));
  }
  WEIR_TRY(store_.check_history(fs, folder.chain(source_)));
  // An office that was emptied or restored, and has had no command since, takes nothing from it.
  if (!saved.ok() || !descends_from(*saved, directory_) || saved->audit == directory_.audit) {
    return folder.save(directory_);
  }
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
    storage::ColdCopy cold(fs, path, source_, store_.cold_store());
    WEIR_ASSIGN(const storage::ColdCopy::Counts counts,
                cold.add(store_.cold_keys(), chain, copies_cold_files_));
    store_.distrust(counts.damaged);
    notes += describe(counts);
    WEIR_ASSIGN(BackupReport report,
                prune ? store_.write_and_prune(fs, chain) : store_.write(fs, chain, aside));
    WEIR_TRY(save_states(chain));
    const Status split = prune ? ok() : split_asides(fs, folder, aside);
    WEIR_TRY(folder.note_contents(source_, !prune));
    WEIR_TRY(prune ? fs.remove(folder.earlier(source_)) : split);
    if (prune) WEIR_TRY(cold.prune(chain));
    if (!counts.damaged.empty()) {
      return refused(
          "the rest is backed up, but {} files are missing or damaged in the cold store, such as "
          "{}",
          counts.damaged.size(), *counts.damaged.begin());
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
