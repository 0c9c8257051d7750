#include <absl/strings/str_split.h>

#include <filesystem>
#include <thread>

#include "base/hash.h"
#include "cli/chains.h"
#include "cli/command.h"
#include "cli/owner.h"
#include "node/host.h"
#include "office/backup_reading.h"
#include "office/cluster/options.h"

namespace weir {
namespace {

namespace json = boost::json;

// A replica that hangs in a change may yet complete it, so no other takes over from that one.
Status check_progress(const Target& replica, const std::string& word) {
  const Result<json::object> stall = replica.fetch_json(
      {.path = "/status/backup", .parameters = {{"word", word}}, .timeout = 10s});
  if (!stall.ok() || !stall->contains("stalled_s")) return ok();
  const Duration length = std::chrono::floor<std::chrono::seconds>(
      from_seconds(stall->at("stalled_s").to_number<double>()));
  const std::string cause =
      fmt::format("{} has made no progress for {}, so its disk or its mount of the folder hangs",
                  replica.url, format_duration(length));
  if (stall->at("has_begun") == false) return unavailable("{}", cause);
  return refused("{}. Mend that, or stop that node, and back up again", cause);
}

Status back_up(const Target& target, const std::string& relative_folder, bool prune,
               bool without_cold) {
  if (relative_folder.empty()) return invalid("name the backup's folder");
  WEIR_ASSIGN(json::object status, target.fetch_json({.path = "/status"}));
  if (!status["chains"].is_array()) return invalid("{} is no office node", target.url);
  WEIR_ASSIGN(status, target.fetch_json({.path = "/admin/backup"}));

  const std::string folder = std::filesystem::absolute(relative_folder).string();
  std::string word;
  const auto mark = [&] {
    return as_owner_of(folder, [&]() -> Status {
      WEIR_ASSIGN(word, office::BackupFolder(posix_file_system(), folder).mark());
      return ok();
    });
  };
  WEIR_TRY(mark());
  size_t failed = 0;
  for (const json::value& chain : status["chains"].get_array()) {
    const std::string source(chain.at("source").as_string());
    const auto make_call = [&]() -> Result<Target::Call> {
      // A new word stops a node that was given up on. Another's word means that a later run began.
      WEIR_TRY(office::BackupFolder(posix_file_system(), folder).check_mark(word));
      WEIR_TRY(mark());
      return Target::Call{.method = "POST",
                          .path = "/admin/backup",
                          .parameters = {{"source", source},
                                         {"folder", folder},
                                         {"word", word},
                                         {"without_cold", fmt::to_string(without_cold)},
                                         {"prune", fmt::to_string(prune)}}};
    };
    const Status saved =
        ask_a_replica(target.credentials, chain, make_call,
                      [&](const Target& replica) { return check_progress(replica, word); });
    if (saved.ok()) continue;
    ++failed;
    fmt::print(stderr, "{}: {}\n", source, message_of(saved));
  }
  return failed == 0 ? ok() : unavailable("{} chains are not backed up", failed);
}

Status verify(const std::string& folder) {
  FileSystem& fs = posix_file_system();
  std::error_code failure;
  const std::string scratch =
      std::filesystem::temp_directory_path(failure) / ("weir-verify-" + to_hex(secure_random(8)));
  if (failure) return refused("there is no temporary folder: {}. Set TMPDIR", failure.message());
  const auto checks = office::verify_office_backup(
      fs, folder, scratch, std::max(1U, std::thread::hardware_concurrency() / 2));
  fs.remove(scratch).IgnoreError();
  WEIR_TRY(checks.status());
  bool sound = true;
  for (const auto& [path, check] : *checks) {
    fmt::print("{}: {} rows, {} files, {}\n", path, check.row_count, check.file_count,
               check.faults.empty() ? "sound" : "FAULTY");
    for (const std::string& fault : check.faults) fmt::print("  {}\n", fault);
    if (check.only_cold_count > 0) {
      fmt::print("  {} of the files are only in the cold store, and were not read\n",
                 check.only_cold_count);
    }
    sound = sound && check.faults.empty();
  }
  if (sound) return ok();
  return corrupt(
      "the backup is faulty. Move any damaged file named above out of it, and back up again");
}

Result<office::Access> print_access(const Host& host, const office::Directory& backup,
                                    const office::Directory& seed) {
  WEIR_ASSIGN(const std::string tokens_text,
              read_file(posix_file_system(), host.config().tokens_file));
  TokenTable tokens;
  WEIR_TRY(at(host.config().tokens_file, tokens.set_file(tokens_text)));
  tokens.set_changes(backup.tokens);
  for (const Principal& token : tokens.list()) {
    fmt::print("  token {} ({})\n", token.name,
               describe_rights(tokens.find(token.name).value_or(TokenRecord())));
  }
  office::Access listed = office::list_access(backup, tokens.list(), seed);
  for (const auto& [source, keys] : listed.keys) {
    for (const std::string& key : keys.value) {
      fmt::print("  key {} of {}\n", office::key_id(key), source);
    }
  }
  return listed;
}

// The backup's directory, less what may have been revoked since.
Result<office::DirectoryCopy::Opened> safe_directory(const Host& host, const std::string& folder,
                                                     const std::set<std::string>& keep) {
  FileSystem& fs = posix_file_system();
  WEIR_ASSIGN(office::Directory directory, office::directory_in_backup(fs, folder, host.name()));
  WEIR_ASSIGN(const auto options, office::OfficeOptions::from(host.settings(), host.config()));
  const auto own = options.seed.nodes.find(host.name());
  const bool has_moved =
      own != options.seed.nodes.end() && own->second.url != directory.nodes.at(host.name()).url;
  WEIR_ASSIGN(const bool is_own_note,
              office::remembers_revocations(fs, options.access_file, directory, has_moved));
  WEIR_ASSIGN(const auto note, office::AccessNote::load(fs, options));
  const bool remembers = is_own_note && !note.is_leaving &&
                         note.kind_for(directory, options.seed) == office::AccessNote::Kind::own;
  WEIR_ASSIGN(const std::set<std::string> chains, office::BackupFolder(fs, folder).sources());
  for (const auto& [source, record] : directory.sources) {
    if (!chains.contains(source)) fmt::print("The backup has nothing of {}.\n", source);
  }
  if (remembers && keep.empty()) {
    fmt::print("What was revoked after this backup stays revoked, as {} has noted it.\n",
               options.access_file);
    return office::DirectoryCopy::Opened{std::move(directory)};
  }
  // A machine that was drained, or restored before, cannot know every revocation, but it knows
  // some.
  const bool has_a_list = note.access.list_count() + directory.access.list_count() > 0;
  if (!remembers && (has_a_list || note.is_leaving) && note.access.origin != 0) {
    const uint64_t before = directory.access.digest();
    directory.merge_access(note.commanded_revocations_for(directory, options.seed));
    if (directory.access.digest() != before) {
      fmt::print(
          "{} has noted later revocations, so those tokens and keys are left out below.\n"
          "If they were only a drill's, remove that file and restore again.\n",
          options.access_file);
    }
  }
  fmt::print(
      "{} which of these were revoked{}:\n",
      remembers ? "--keep says" : "This machine has no record of",
      directory.audit.empty() ? "" : " after " + format_wall(directory.audit.back().wall_ns));
  WEIR_ASSIGN(office::Access listed, print_access(host, directory, options.seed));
  WEIR_ASSIGN(office::KeptAccess kept, office::keep_only(directory, std::move(listed), keep));

  kept.has_own_note = remembers;
  if (!remembers && has_moved) {
    fmt::print("{} has a new address, so it takes the others' from its settings too.\n",
               host.name());
    for (const NodeName& node : office::move_office(directory, options.seed)) {
      fmt::print("  They do not name {}, which it will call at {}\n", node,
                 directory.nodes.at(node).url);
    }
  }
  return office::DirectoryCopy::Opened{std::move(directory), std::move(kept)};
}

// The samples since the backup come again, so nothing else shows that a bill has gone back.
void print_last_amendment(const office::Directory& backup) {
  std::string last = "no amendment";
  for (const AuditEvent& event : backup.audit) {
    if (office::may_amend(event)) last = "the amendments up to " + format_wall(event.wall_ns);
  }
  fmt::print(
      "The backup has {}. Unless a node has survived, repeat any later amendment or import of "
      "sensors before you bill.\n",
      last);
}

Status restore(const Result<Settings>& settings, const std::string& folder, const std::string& keep,
               bool confirmed) {
  WEIR_TRY(settings.status());
  // Takes the data folder's lock, so that a running node is refused.
  WEIR_ASSIGN(const auto host, Host::create(*settings));
  WEIR_ASSIGN(const office::DirectoryCopy::Opened restored,
              safe_directory(*host, folder, absl::StrSplit(keep, ',', absl::SkipEmpty())));
  print_last_amendment(restored.directory);
  if (!confirmed) return refused("nothing was restored; add --confirm");
  WEIR_ASSIGN(const auto reports, office::restore_node(posix_file_system(), folder, restored,
                                                       host->name(), host->data_folder()));
  for (const auto& [source, report] : reports) {
    fmt::print("{}: {} files, {} bytes\n", source, report.files_copied, report.bytes_copied);
    for (const std::string& path : report.damaged) fmt::print("  left out as damaged: {}\n", path);
    for (const std::string& fault : report.faults)
      fmt::print("  the backup is damaged: {}\n", fault);
  }
  fmt::print(
      "Start {}. It takes what is newer from the other nodes and the plants' repeats.\n"
      "For any range that those lack, `weir status` then prints a resend code.\n",
      host->name());
  return ok();
}

const Command kBackup(
    "backup", "Bring a backup of the running office up to date", [](Arguments& arguments) {
      auto folder = arguments.required<std::string>(
          "folder", "At the same path here and on every office node");
      auto prune = arguments.flag("--prune", "Erase from the backup what retention has erased");
      auto without_cold =
          arguments.flag("--without-cold", "Keep no copy of the files that are in the cold store");
      auto target = arguments.target();
      return [=] { return back_up(*target, *folder, *prune, *without_cold); };
    });

const Command kVerify("verify-backup", "Read every row of a backup, and check that none is missing",
                      [](Arguments& arguments) {
                        auto folder = arguments.required<std::string>("folder", "The backup");
                        return [=] { return verify(*folder); };
                      });

const Command kRestore(
    "restore", "Fill a stopped office node's data folder from a backup", [](Arguments& arguments) {
      auto folder = arguments.required<std::string>("folder", "The backup");
      auto confirm = arguments.flag("--confirm", "Restore, and not only check");
      auto keep = arguments.option<std::string>(
          "--keep",
          "On a new machine: the tokens, sources or key ids that are to work, with commas between");
      auto settings = arguments.node_settings();
      return [=] { return restore(settings(), *folder, *keep, *confirm); };
    });

}  // namespace
}  // namespace weir
