#include "office/cold/cold_commands.h"

#include "base/printable.h"
#include "office/backup_folder.h"
#include "office/cold/node_notes.h"
#include "store/backup/cold_copy.h"
#include "store/cold/claims.h"
#include "store/cold/cold_file.h"
#include "store/upkeep/eviction.h"

namespace weir::office {

using namespace storage;

namespace {

// The other offices that are not released, and the backups, with a description of each.
Result<std::map<std::string, std::string>> others_in(ObjectStore& objects,
                                                     const std::string& office) {
  WEIR_ASSIGN(auto others, list_holders(objects));
  WEIR_ASSIGN(const std::vector<ObjectInfo> notes, objects.list(kOfficesPrefix));
  for (const ObjectInfo& note : notes) {
    const auto [name, word] = parse_office_note(note.key);
    if (word != kConfirmedWord && word != kFormerWord) continue;
    WEIR_ASSIGN(others[name], objects.get(note));
  }
  others.erase(office);
  return others;
}

Result<std::set<std::string>> words_of(ObjectStore& objects, const std::string& office) {
  WEIR_ASSIGN(const std::vector<ObjectInfo> notes, objects.list(office_note(office, "")));
  std::set<std::string> words;
  for (const ObjectInfo& note : notes) words.insert(parse_office_note(note.key).second);
  return words;
}

std::string remark_on_room(const ObjectStore& objects) {
  const Status freed = objects.check_frees_room();
  return freed.ok() ? "" : "\n" + message_of(freed);
}

// A store that was lost has lost the former office's notes too, and nobody could release that.
Status note_writer_of(const std::string& key, ObjectStore& objects, const std::string& office) {
  const std::string writer = ObjectName::parse(key).value_or(ObjectName{office}).office;
  if (writer == office) return ok();
  WEIR_ASSIGN(const std::set<std::string> words, words_of(objects, writer));
  if (words.contains(kConfirmedWord) || words.contains(kReleasedWord)) return ok();
  return objects.put_text(office_note(writer, kFormerWord), "an office whose files were put back");
}

}  // namespace

Result<std::string> ColdCommands::status() const {
  WEIR_ASSIGN(const std::set<std::string> words, words_of(*objects, office));
  std::string text = fmt::format("This office writes to {} as {}. {}", objects->url(), office,
                                 words.contains(kConfirmedWord)
                                     ? "The store is confirmed."
                                     : "The store is not confirmed, so no file goes there.");
  text += remark_on_room(*objects);
  WEIR_ASSIGN(const auto others, others_in(*objects, office));
  if (!others.empty()) text += "\nIt deletes no file that these have written or still need:";
  for (const auto& [name, description] : others)
    text += fmt::format("\n  {}  {}", printable(name), printable(description));
  return text;
}

Result<std::string> ColdCommands::confirm(bool is_redundant) const {
  // This says why, if the store takes nothing.
  WEIR_TRY(objects->put_text(office_note(office, "trial"), "A trial.\n"));
  WEIR_TRY(objects->remove(office_note(office, "trial")));
  const std::string remark = remark_on_room(*objects);
  std::vector<NodeName> unseen = nodes;
  const auto has_all = [&](const std::set<NodeName>& alive) {
    std::erase_if(unseen, [&](const NodeName& node) { return alive.contains(node); });
    return unseen.empty();
  };
  WEIR_ASSIGN(const std::set<NodeName> alive, call_the_roll(*objects, office, has_all, sleep));
  if (!has_all(alive)) {
    return refused("{} has nothing from {}. All nodes must be up, and must see the same store",
                   objects->url(), fmt::join(unseen, " and "));
  }
  if (!is_redundant) {
    return refused(
        "all nodes can use {}. It will have the only copy of each old file, so it must survive "
        "the loss of a disk and of a machine. If it does, add --redundant",
        objects->url());
  }
  WEIR_TRY(audit(fmt::format("{} is confirmed to be redundant", objects->url())));
  WEIR_TRY(objects->remove(office_note(office, kReleasedWord)));
  WEIR_TRY(objects->put_text(office_note(office, kConfirmedWord), description));
  WEIR_TRY(objects->remove(office_note(office, kFormerWord)));
  return fmt::format("Old files now go to {}.{}", objects->url(), remark);
}

Result<std::string> ColdCommands::release(const std::string& holder, bool confirmed) const {
  WEIR_ASSIGN(const auto others, others_in(*objects, office));
  if (!others.contains(holder))
    return not_found("`weir cold status` lists no backup or other office '{}'", printable(holder));
  const std::string who = fmt::format("{} ({})", holder, printable(others.at(holder)));
  if (!confirmed) {
    return refused(
        "files that {} needs could then be deleted, once they have expired here. If it is gone for "
        "good, add --confirm",
        who);
  }
  WEIR_ASSIGN(const std::set<std::string> words, words_of(*objects, holder));
  if (!words.empty() && words != std::set<std::string>{kFormerWord}) {
    const auto has_any = [](const std::set<NodeName>& alive) { return !alive.empty(); };
    WEIR_ASSIGN(const std::set<NodeName> alive, call_the_roll(*objects, holder, has_any, sleep));
    if (has_any(alive)) {
      return refused("{} is running, and needs its files: its node {} has just written to {}", who,
                     printable(*alive.begin()), objects->url());
    }
  }
  WEIR_TRY(audit(who + " is released"));
  if (!words.empty()) WEIR_TRY(objects->put_text(office_note(holder, kReleasedWord), description));
  WEIR_TRY(drop_claims_of(*objects, holder));
  WEIR_TRY(objects->remove(office_note(holder, kConfirmedWord)));
  WEIR_TRY(objects->remove(office_note(holder, kFormerWord)));
  return who + " is released.";
}

Result<std::string> ColdCommands::put_back(
    FileSystem& fs, const std::string& backup, const std::string& source,
    const std::vector<std::pair<Stored, bool>>& stubs) const {
  const BackupFolder folder(fs, backup);
  WEIR_TRY(folder.directory().status());
  const std::multimap<Range, std::string> copies =
      find_copies(fs, backup, folder.chain_and_asides(source), source);
  if (!stubs.empty())
    WEIR_TRY(check_is_the_store_of(stubs.front().first.cold->object().key, *objects, office));
  std::set<std::string> listed;
  std::map<std::string, uint64_t> present;
  size_t mended = 0;
  std::vector<std::string> lacking;
  for (const auto& [stub, is_damaged] : stubs) {
    const ObjectInfo& object = stub.cold->object();
    if (const std::string prefix = folder_of(object.key) + "/"; listed.insert(prefix).second) {
      WEIR_ASSIGN(const std::vector<ObjectInfo> found, objects->list(prefix));
      for (const auto& [key, size_bytes] : found) present[key] = size_bytes;
      WEIR_TRY(note_writer_of(object.key, *objects, office));
    }
    if (!is_damaged && present[object.key] == object.size_bytes) continue;
    Status put = corrupt("there is no copy");
    for (auto [next, end] = copies.equal_range(stub.range()); next != end && absl::IsDataLoss(put);
         ++next) {
      WEIR_ASSIGN(const auto copy, fs.open(next->second, OpenMode::read));
      put = storage::put_back(stub, copy, office);
    }
    for (const FilePart& part :
         absl::IsDataLoss(put) ? find_parts(fs, copies, stub) : std::vector<FilePart>()) {
      put = mend(stub, part);
      if (!put.ok()) break;
    }
    if (!absl::IsDataLoss(put)) WEIR_TRY(put);
    put.ok() ? void(++mended) : lacking.push_back(object.key);
  }
  std::string done = fmt::format("{}: {} files were put back", source, mended);
  if (lacking.empty()) return done;
  return refused("{}, but {} has no sound copy of {} more, such as {}", done, backup,
                 lacking.size(), lacking.front());
}

}  // namespace weir::office
