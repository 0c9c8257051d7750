#include "office/backup.h"

#include <filesystem>

#include "cli/command.h"
#include "cli/owner.h"
#include "node/host.h"

namespace weir {
namespace {

namespace json = boost::json;

// From the first replica that can. Prints what it says.
Status back_up_chain(const Credentials& credentials, const json::value& chain,
                     const std::string& folder, const std::string& word) {
  const std::string source(chain.at("source").as_string());
  const Target::Call call{.method = "POST",
                          .path = "/admin/backup",
                          .parameters = {{"source", source}, {"folder", folder}, {"word", word}},
                          .timeout = 0s};
  Status outcome = unavailable("it has no replicas");
  for (const json::value& url : chain.at("replicas").as_array()) {
    const Target replica{std::string(url.as_string()), credentials};
    const Result<json::object> said = replica.fetch_json(call);
    outcome = said.status();
    if (absl::IsUnavailable(outcome)) continue;
    WEIR_TRY(outcome);
    fmt::print("{}\n", std::string_view(said->at("done").as_string()));
    break;
  }
  return outcome;
}

Status back_up(const Target& target, const std::string& relative_folder) {
  WEIR_ASSIGN(json::object status, target.fetch_json({.path = "/status"}));
  if (!status["chains"].is_array()) return invalid("{} is no office node", target.url);

  const std::string folder = std::filesystem::absolute(relative_folder).string();
  std::string word;
  WEIR_TRY(as_owner_of(folder, [&]() -> Status {
    WEIR_ASSIGN(word, office::mark_backup_folder(posix_file_system(), folder));
    return ok();
  }));
  size_t failed = 0;
  for (const json::value& chain : status["chains"].get_array()) {
    const Status saved = back_up_chain(target.credentials, chain, folder, word);
    if (saved.ok()) continue;
    ++failed;
    fmt::print(stderr, "{}: {}\n", std::string_view(chain.at("source").as_string()),
               message_of(saved));
  }
  return failed == 0 ? ok() : unavailable("{} chains are not backed up", failed);
}

Status restore(const Result<Settings>& settings, const std::string& folder) {
  WEIR_TRY(settings.status());
  // Takes the data folder's lock, so that a running node is refused.
  WEIR_ASSIGN(const auto host, Host::create(*settings));
  WEIR_ASSIGN(const auto reports,
              office::restore_node(posix_file_system(), folder, host->name(), host->data_folder()));
  for (const auto& [source, report] : reports) {
    fmt::print("{}: {} files, {} bytes\n", source, report.files_copied, report.bytes_copied);
    for (const std::string& path : report.damaged) fmt::print("  left out as damaged: {}\n", path);
  }
  fmt::print(
      "Start {}. It takes what is newer from the other nodes and the plants' carousels.\n"
      "For any range that those lack, `weir status` then prints a resend code.\n",
      host->name());
  return ok();
}

const Command kBackup("backup", "Bring a backup of the running office up to date",
                      [](Arguments& arguments) {
                        auto folder = arguments.required<std::string>(
                            "folder", "At the same path here and on every office node");
                        auto target = arguments.target();
                        return [=] { return back_up(*target, *folder); };
                      });

const Command kRestore("restore", "Fill a stopped office node's data folder from a backup",
                       [](Arguments& arguments) {
                         auto folder = arguments.required<std::string>("folder", "The backup");
                         auto settings = arguments.node_settings();
                         return [=] { return restore(settings(), *folder); };
                       });

}  // namespace
}  // namespace weir
