// `weir export` and `weir import`: a gap crosses on a disk, as a folder of diode files.
#include <fmt/ranges.h>

#include <span>
#include <thread>

#include "cli/command.h"
#include "link/format/diode_file.h"
#include "link/outbox/outbox.h"

namespace weir {
namespace {

constexpr int kUploadAttempts = 120;
constexpr int kCheckAttempts = 60;  // while the last spans are checked and synced

// Splits diode files that come back to back.
class FileSplitter {
 public:
  explicit FileSplitter(std::string folder) : folder_(std::move(folder)) {}

  Status add(std::string_view piece) {
    pending_ += piece;
    while (pending_.size() >= needed_) {
      const FileHead head = read_head_unverified(pending_);
      if (head.rejection && head.rejection != Rejection::truncated) {
        return corrupt("the plant sent something else: {}", head.detail);
      }
      needed_ = head.rejection ? head.head_bytes : head.file_bytes;
      if (pending_.size() < needed_) break;
      // Exports of several plants or gaps may share a folder.
      const std::string name = fmt::format("{:016x}-{:06}{}", head.manifest.session,
                                           head.manifest.counter, kDiodeFileSuffix);
      if (files == 0) WEIR_TRY(posix_file_system().make_folder(folder_));
      WEIR_TRY(publish_file(posix_file_system(), folder_ + "/" + name,
                            std::string_view(pending_).substr(0, needed_)));
      ++files;
      bytes += needed_;
      pending_.erase(0, std::exchange(needed_, kPreambleBytes));
    }
    return ok();
  }

  uint64_t files = 0;
  uint64_t bytes = 0;

 private:
  std::string folder_;
  std::string pending_;
  uint64_t needed_ = kPreambleBytes;
};

// The code's groups may have been typed with spaces between them.
Status export_to(const Target& plant, std::span<const std::string> words) {
  if (words.size() < 2) return invalid("give the office's code, and then a folder");
  const std::string code = fmt::to_string(fmt::join(words.first(words.size() - 1), "-"));
  const std::string& folder = words.back();
  FileSplitter splitter(folder);
  const Target::Call call{.path = "/export",
                          .parameters = {{"code", code}},
                          .timeout = 0s,
                          .sink = [&](std::string_view piece) { return splitter.add(piece); }};
  if (Status fetched = plant.fetch(call).status(); !fetched.ok()) {
    if (!absl::IsUnavailable(fetched)) return fetched;
    return unavailable(
        "{}. If the node has raised span_damaged, export at another, or once it has "
        "repaired the file",
        message_of(fetched));
  }
  fmt::print("Saved {} files, {:.1f} MB. At the office, run: weir import {}\n", splitter.files,
             splitter.bytes / 1e6, folder);
  return ok();
}

Status put(HttpClient& client, const std::string& url, const std::string& body, int attempts) {
  for (int attempt = 1;; ++attempt) {
    WEIR_ASSIGN(const HttpResponse response,
                client.call({.method = "PUT", .url = url, .body = body, .timeout = 5min}));
    Status status = status_of(response);
    if (!absl::IsUnavailable(status) || attempt == attempts) return status;
    std::this_thread::sleep_for(500ms);
  }
}

// Gives the file's head.
Result<std::string> upload(HttpClient& client, const std::string& url, const std::string& path) {
  WEIR_ASSIGN(const std::string file, read_file(posix_file_system(), path));
  const FileHead head = read_head_unverified(file);
  if (head.rejection) return corrupt("{}", head.detail);
  if (const auto damage = unpack(head, file, [](const PacketLabel&) { return true; }).damage) {
    return corrupt("{}; export it again", name_of(*damage));
  }
  WEIR_TRY(put(client, url, file, kUploadAttempts));
  return head.manifest.standing == Standing::exported ? file.substr(0, head.head_bytes) : "";
}

Status import_from(const Target& office, const std::string& folder) {
  WEIR_ASSIGN(std::vector<std::string> names, posix_file_system().list(folder));
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(kDiodeFileSuffix); });
  if (names.empty()) return not_found("{} holds no {} files", folder, kDiodeFileSuffix);
  HttpClient client(office.credentials);
  const auto url_of = [&](const std::string& name) {
    return office.url + "/files/" + url_escape(name);
  };
  std::map<std::string, std::string> heads;
  for (const std::string& name : names) {
    Result<std::string> head = upload(client, url_of(name), fmt::format("{}/{}", folder, name));
    if (!head.ok()) return at(name, head.status());
    if (!head->empty()) heads[name] = *std::move(head);
  }
  // The office answers a head alone by whether a replica has stored the spans that it names.
  for (const auto& [name, head] : heads) {
    WEIR_TRY(at(name, put(client, url_of(name), head, kCheckAttempts)));
  }
  fmt::print("The office took {} files. `weir status` shows whether the gap has closed.\n",
             names.size());
  return ok();
}

const Command kExport("export", "At a plant: save a gap to a folder, by the office's code",
                      [](Arguments& arguments) {
                        auto words = arguments.required<std::vector<std::string>>(
                            "code_and_folder", "The code that the office shows, and where to save");
                        auto target = arguments.target();
                        return [=] { return export_to(*target, *words); };
                      });

const Command kImport("import", "At the office: take in what `weir export` saved",
                      [](Arguments& arguments) {
                        auto folder =
                            arguments.required<std::string>("folder", "What `weir export` saved");
                        auto target = arguments.target();
                        return [=] { return import_from(*target, *folder); };
                      });

}  // namespace
}  // namespace weir
