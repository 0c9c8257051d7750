#include <cstring>
#include <fstream>
#include <iostream>

#include "base/printable.h"
#include "cli/command.h"
#include "query/sensors/sensor_csv.h"
#include "sql/server/client.h"

namespace weir {
namespace {

// It may be a pipe.
Result<std::string> read_input(const std::string& path) {
  std::ifstream file;
  if (path != "-") file.open(path, std::ios::binary);
  std::istream& in = path == "-" ? std::cin : file;
  std::string bytes;
  for (std::string piece(1 << 16, '\0'); in && bytes.size() <= kSensorFileBytesMax;) {
    in.read(piece.data(), std::ssize(piece));
    bytes.append(piece, 0, in.gcount());
  }
  if (bytes.size() > kSensorFileBytesMax) {
    return too_large("a catalog's file has {} MiB at most", kSensorFileBytesMax >> 20);
  }
  if (!in.eof()) return io_error("cannot read {}: {}", path, std::strerror(errno));
  return bytes;
}

// They are kept, since a rule may come before its sensor. But they may be typos.
Status tell_unmatched(const Target& target, const std::string& file, const std::string& encoding) {
  constexpr size_t kShownMax = 10;
  WEIR_ASSIGN(std::vector<SensorRule> rules, read_sensor_csv(file, encoding));
  const SensorCatalog catalog(std::move(rules));
  std::vector<bool> matched(catalog.rules().size());
  WEIR_ASSIGN(const std::string url, target.node());
  RemoteStatement statement{url, target.credentials, "SELECT source, key, field FROM series"};
  statement.on_columns = [](const auto&) { return ok(); };
  statement.on_batch = [&](const Batch& batch) {
    for (size_t row = 0; row < batch.rows; ++row) {
      catalog.note_matches(batch.columns[0].text(row),
                           {"", batch.columns[1].text(row), batch.columns[2].text(row)}, matched);
    }
    return ok();
  };
  WEIR_TRY(run_remote(statement).status());
  size_t count = 0;
  for (size_t place = 0; const SensorRule& rule : catalog.rules()) {
    if (matched[place++] || ++count > kShownMax) continue;
    fmt::print(stderr, "notice: '{}' matches no series of {} yet\n", printable(rule.pattern),
               rule.source.empty() ? "any source" : printable(rule.source));
  }
  if (count > kShownMax) fmt::print(stderr, "notice: nor do {} more rules\n", count - kShownMax);
  return ok();
}

Status import(const Target& target, const std::string& path, Target::Call call, bool dry_run,
              const std::string& encoding) {
  WEIR_ASSIGN(const std::string bytes, read_input(path));
  call.body = bytes;
  const Result<boost::json::object> answer = target.fetch_json(call);
  if (!answer.ok())
    return absl::IsInvalidArgument(answer.status()) ? at(path, answer.status()) : answer.status();
  fmt::print("{}{}\n", dry_run ? "Nothing was changed. The file's " : "",
             std::string_view(answer->at("done").as_string()));
  for (const boost::json::value& source : answer->at("unknown_sources").as_array()) {
    fmt::print(stderr, "notice: no source {} is enrolled, so its rules match nothing yet\n",
               printable(source.as_string()));
  }
  if (const Status told = tell_unmatched(target, bytes, encoding); !told.ok()) {
    fmt::print(stderr, "notice: cannot tell whether each rule matches a series: {}\n",
               message_of(told));
  }
  return ok();
}

Status print_csv(const Target& target, const Target::Call& call) {
  WEIR_ASSIGN(const std::string text, target.fetch(call));
  const bool written = std::fwrite(text.data(), 1, text.size(), stdout) == text.size();
  if (written && std::fflush(stdout) == 0) return ok();
  return io_error("cannot write: {}", std::strerror(errno));
}

const Command kImport(
    "sensors import", "Make a CSV file the office's sensor catalog", [](Arguments& arguments) {
      auto file = arguments.required<std::string>("file", "The file, or - for the input");
      auto merge = arguments.flag("--merge", "Keep what the file does not declare anew");
      auto replace = arguments.flag("--replace", "Remove what the file does not declare");
      auto dry_run = arguments.flag("--dry-run", "Only say what would change");
      auto encoding = arguments.option<std::string>("--encoding", "Such as windows-1252", "UTF-8");
      auto target = arguments.target();
      return [=] {
        Target::Call call{.method = "PUT",
                          .path = "/admin/sensors",
                          .parameters = {{"merge", fmt::to_string(*merge)},
                                         {"replace", fmt::to_string(*replace)},
                                         {"dry_run", fmt::to_string(*dry_run)},
                                         {"encoding", *encoding}},
                          .timeout = 5min};
        return import(*target, *file, std::move(call), *dry_run, *encoding);
      };
    });

Action declare_copy(Arguments& arguments) {
  auto url = arguments.required<std::string>("--to", "A node of the other office");
  auto token = arguments.option<std::string>("--to-token",
                                             "An admin's token there; by default WEIR_TO_TOKEN");
  auto authority = arguments.option<std::string>("--to-ca", "Its authority, if that differs");
  auto replace = arguments.flag("--replace", "Even if it has rules or amendments of its own");
  auto target = arguments.target();
  return [=]() -> Status {
    if (url->find("://") == url->npos) return invalid("--to must begin with https:// or http://");
    Target other{url->substr(0, url->find_last_not_of('/') + 1), target->credentials};
    const char* inherited = std::getenv("WEIR_TO_TOKEN");
    other.credentials.token = token->empty() && inherited != nullptr ? inherited : *token;
    if (other.credentials.token.empty()) {
      return invalid("give an admin's token of the other office, in WEIR_TO_TOKEN or --to-token");
    }
    if (!authority->empty()) other.credentials.tls.authority = *authority;
    Target::Call call{.path = "/admin/sensors/history", .timeout = 5min};
    WEIR_ASSIGN(const std::string history, target->fetch(call));
    call.method = "PUT";
    call.parameters = {{"replace", fmt::to_string(*replace)}};
    call.body = history;
    const Result<boost::json::object> answer = other.fetch_json(call);
    WEIR_TRY(at(other.url, answer.status()));
    fmt::print("{}\n", std::string_view(answer->at("done").as_string()));
    return ok();
  };
}

const Command kCopy("sensors copy", "Give another office this one's catalog and amendments",
                    declare_copy);

const Command kList("sensors list", "Print the sensor catalog as CSV", [](Arguments& arguments) {
  auto version = arguments.filter("--version", "An earlier version, as in a mark or in `audit`");
  auto target = arguments.target();
  return [=] {
    Target::Call call{.path = "/sensors"};
    if (!version->empty()) call.parameters = {{"version", *version}};
    return print_csv(*target, call);
  };
});

const Command kSuggest("sensors suggest", "Print the sensor catalog, with drafts of what it lacks",
                       [](Arguments& arguments) {
                         auto source =
                             arguments.filter("--source", "Draft rules for this substation only");
                         auto target = arguments.target();
                         return [=] {
                           return print_csv(*target, {.path = "/sensors/suggest",
                                                      .parameters = {{"source", *source}},
                                                      .timeout = 0s});
                         };
                       });

}  // namespace
}  // namespace weir
