#include "office/backup_reading.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <ranges>

#include "office/cluster/directory_copy.h"
#include "office/cluster/kinship.h"
#include "office/cluster/state_file.h"
#include "office/replica/replica_set.h"
#include "store/backup/cold_copy.h"

namespace weir::office {
namespace {

bool is_in_contents(const BackupFolder& folder, const std::string& source) {
  const auto is_this = [&](const std::string& within) {
    return folder.path() + "/" + within == folder.chain(source);
  };
  return std::ranges::any_of(folder.contents().value_or(BackupContents{}).chains, is_this);
}

// For a chain that is in the backup's contents. Nothing else shows that its last files are lost.
void check_extent(FileSystem& fs, const std::string& path, std::vector<std::string>& faults) {
  const Result<BackupOutline> outline = outline_backup(fs, path);
  if (outline.ok() && !outline->was_completed) faults.push_back(path + " has no extent");
}

// The small files that a chain is restored with. A replica would take a damaged one for none, and
// give an earlier `complete_through`, or forget a history.
void check_states(FileSystem& fs, const BackupFolder& folder, const std::string& source,
                  std::vector<std::string>& faults) {
  const BackupOutline outline =
      outline_backup(fs, folder.chain(source)).value_or(BackupOutline{folder.chain(source)});
  const auto check = [&](const std::string& path, std::string_view magic, bool is_due) {
    if (absl::IsNotFound(fs.open(path, OpenMode::read).status())) {
      if (is_due && is_in_contents(folder, source)) faults.push_back(path + " is missing");
    } else if (const auto body = read_state(fs, path, magic); body.ok() && !*body) {
      faults.push_back(path + " is damaged");
    }
  };
  if (const Status read = folder.check_directory(); !read.ok()) faults.push_back(message_of(read));
  using Saved = CompleteThrough::Saved;
  check(outline.folder + "/" + Saved::kFileName, Saved::kMagic, true);
  check(PoolMemory::path_in(outline.folder), PoolMemory::kMagic, outline.lists_its_pool);
}

// A folder of earlier/ has its copies in the backup around it.
ColdPart cold_part_of(FileSystem& fs, const std::string& path) {
  const BackupFolder whole(fs, BackupFolder(fs, path).is_aside() ? path + "/../../.." : path);
  ColdPart part{storage::cold_folder_in(whole.path())};
  for (BackupContents noted = whole.contents().value_or(BackupContents{});
       auto& [source, inventory] : noted.cold) {
    part.inventory.copied.merge(inventory.copied);
    part.inventory.lost.merge(inventory.lost);
  }
  return part;
}

// Each chain folder that should be there or is, with the faults that show without reading it.
Result<std::map<std::string, BackupCheck>> survey(FileSystem& fs, const BackupFolder& folder) {
  WEIR_ASSIGN(const Directory directory, folder.directory());
  std::map<std::string, BackupCheck> checks;
  const Result<BackupContents> contents = folder.contents();
  WEIR_ASSIGN(const std::set<std::string> sources, folder.sources());
  if (!absl::IsDataLoss(contents.status()) || sources.empty()) WEIR_TRY(contents.status());
  for (const BackupContents noted = contents.value_or(BackupContents{});
       const std::string& within : noted.chains) {
    const std::string path = folder.path() + "/" + within;
    check_extent(fs, path, checks[path].faults);
  }
  const bool is_aside = folder.is_aside();
  for (const auto& [source, record] : directory.sources) {
    if (!is_aside) checks.try_emplace(folder.chain(source));
  }
  for (const std::string& source : sources) {
    BackupCheck& check = checks[folder.chain(source)];
    if (!contents.ok()) check.faults.push_back(message_of(contents.status()));
    check_states(fs, folder, source, check.faults);
    if (directory.sources.contains(source)) continue;
    check.faults.push_back(fmt::format("the backup's directory does not know {}", source));
  }
  for (const std::string& source : folder.sources_with_asides()) {
    for (const BackupFolder& aside : folder.asides(source)) {
      BackupCheck& check = checks[aside.chain(source)];
      check_states(fs, aside, source, check.faults);
    }
  }
  return checks;
}

// A restored store would wait for ever for an era that the directory ends and the backup has only
// begun. Without that ruling the chain forks or halts again, and the operator repeats it.
bool take_breaks_of_chain(std::span<const LineageBreak> breaks, SourceRecord& source) {
  if (std::ranges::equal(breaks, source.breaks, is_same_break, {}, &BreakRecord::facts)) {
    return false;
  }
  std::vector<BreakRecord> records;
  for (const LineageBreak& facts : breaks) {
    const auto known = std::ranges::find_if(source.breaks, [&](const BreakRecord& record) {
      return is_same_break(facts, record.facts);
    });
    records.push_back(known == source.breaks.end() ? BreakRecord{facts, facts.old_last} : *known);
    records.back().facts = facts;  // which number the eras as the chain does
  }
  // An admission chooses no history, so without one the last choice still holds.
  const auto is_ruled = [](const BreakRecord& one) { return !one.facts.is_of_an_admission(); };
  const bool has_same_rulings = std::ranges::equal(
      records | std::views::filter(is_ruled), source.breaks | std::views::filter(is_ruled),
      is_same_break, &BreakRecord::facts, &BreakRecord::facts);
  const bool was_choosing = source.pending_break && source.pending_break->followed;
  source.breaks = std::move(records);
  source.pending_break.reset();
  if (has_same_rulings && !was_choosing) return true;
  source.retired_epochs.clear();
  source.path = {};
  return true;
}

}  // namespace

Result<std::map<std::string, BackupCheck>> verify_office_backup(FileSystem& fs,
                                                                const std::string& folder,
                                                                const std::string& scratch,
                                                                size_t thread_count) {
  WEIR_ASSIGN(auto checks, survey(fs, BackupFolder(fs, folder)));
  const ColdPart cold = cold_part_of(fs, folder);
  boost::asio::thread_pool threads(thread_count);
  std::vector<Status> refusals(checks.size());
  size_t number = 0;
  for (auto& [path, check] : checks) {
    boost::asio::post(threads, [&, index = number++] {
      const std::string own_scratch = fmt::format("{}/{}", scratch, index);
      const Result<BackupOutline> outline = outline_backup(fs, path);
      Result<BackupCheck> found =
          outline.ok() ? verify_backup(fs, outline->folder, own_scratch, CheckDepth::rows, cold)
                       : outline.status();
      if (absl::IsFailedPrecondition(found.status())) refusals[index] = found.status();
      if (!found.ok()) return check.faults.push_back(message_of(found.status()));
      std::ranges::move(check.faults, std::back_inserter(found->faults));
      check = *std::move(found);
    });
  }
  threads.join();
  for (const Status& refusal : refusals) WEIR_TRY(refusal);
  return checks;
}

Result<Directory> directory_in_backup(FileSystem& fs, const std::string& path,
                                      const NodeName& node) {
  const BackupFolder folder(fs, path);
  WEIR_ASSIGN(Directory directory, folder.directory());
  if (!directory.nodes.contains(node)) {
    return invalid(
        "the backup is of an office with the nodes {}, and node.name is {}. If this node has "
        "joined since, restore the others, start it empty, and repeat the command that brought it "
        "in. If it replaced one that is gone for good, first run `weir override --confirm` at each "
        "node that waits for that one, and `weir override SOURCE --confirm` for each chain that "
        "does",
        fmt::join(directory.members(), ", "), node);
  }
  bool changed = false;
  WEIR_ASSIGN(const std::set<std::string> sources, folder.sources());
  for (const std::string& source : sources) {
    WEIR_ASSIGN(const BackupOutline chain, outline_backup(fs, folder.chain(source)));
    // Release 0.2.0 could leave a chain beside a directory from before its enrolment.
    const auto [record, added] = directory.sources.try_emplace(
        source, SourceRecord{.placement = {.replicas = directory.first_keepers()}});
    changed |= added;
    if (!chain.breaks) continue;
    changed |= take_breaks_of_chain(std::span(*chain.breaks).first(chain.restorable_breaks),
                                    record->second);
  }
  // A backup keeps rows that have expired, and puts no retention in force.
  for (auto& [source, record] : directory.sources) {
    changed |= std::exchange(record.retention, std::nullopt).has_value();
  }
  // The office that was backed up may still be writing under its name.
  changed |= !std::exchange(directory.cold, {}).name.empty();
  // The backup is older than the office's note of it.
  changed |= std::exchange(directory.backed_up, directory.audit.size()) != directory.audit.size();
  // So that it yields to the true copy of that version, if a node has survived with one.
  if (changed && directory.version > 1) --directory.version;
  return directory;
}

std::vector<NodeName> move_office(Directory& directory, const Directory& seed) {
  std::vector<NodeName> unnamed;
  for (const NodeName& name : directory.members()) {
    if (seed.nodes.contains(name)) {
      NodeRecord& record = directory.nodes.at(name);
      record = {seed.nodes.at(name).url, seed.nodes.at(name).http, record.draining, true};
    } else {
      unnamed.push_back(name);
    }
  }
  return unnamed;
}

Result<std::map<std::string, BackupReport>> restore_node(FileSystem& fs, const std::string& path,
                                                         const DirectoryCopy::Opened& restored,
                                                         const NodeName& node,
                                                         const std::string& data_folder) {
  const BackupFolder folder(fs, path);
  const Directory& directory = restored.directory;
  WEIR_ASSIGN(const Directory present, DirectoryCopy::load(fs, data_folder, {}));
  const bool has_later_copy = descends_from(present, directory);
  if (kinship_of(present, directory) != Kinship::kin) {
    return refused("{} is not empty: it holds another directory", data_folder);
  }
  std::map<std::string, BackupReport> reports;
  WEIR_ASSIGN(const std::set<std::string> sources, folder.sources());
  for (const auto& [source, record] : directory.sources) {
    if (!record.placement.is_replica(node) || !sources.contains(source)) continue;
    WEIR_ASSIGN(const BackupOutline chain, outline_backup(fs, folder.chain(source)));
    const std::string to = ReplicaSet::chains_folder(data_folder) + "/" + source;
    WEIR_ASSIGN(reports[source], restore_backup(fs, chain.folder, Replica::store_folder(to)));
    std::vector<std::string>& faults = reports[source].faults;
    if (const Status read = folder.contents().status(); !read.ok()) {
      faults.push_back(message_of(read));
    }
    if (is_in_contents(folder, source)) check_extent(fs, folder.chain(source), faults);
    check_states(fs, folder, source, faults);
  }
  WEIR_TRY(DirectoryCopy::save(fs, data_folder, restored.kept));
  if (!has_later_copy) WEIR_TRY(DirectoryCopy::save(fs, data_folder, directory));
  return reports;
}

}  // namespace weir::office
