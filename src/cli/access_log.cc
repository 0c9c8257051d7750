#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include "cli/command.h"
#include "feed/any_node.h"

namespace weir {
namespace {

Status print_log(const Target& target, const std::string& name, bool strangers,
                 const std::string& since) {
  const Result<Duration> length = parse_duration(since);
  Target::Call call{.path = "/admin/access-log", .timeout = 5min};
  call.parameters = {
      {"since", length.ok() ? format_wall(absl::GetCurrentTimeNanos() - length->count()) : since}};
  if (strangers || !name.empty()) call.parameters.emplace_back("name", name);
  WEIR_ASSIGN(std::vector<std::string> urls, split_urls(target.url));
  HttpClient client(target.credentials);
  add_office_nodes(client, urls);
  std::vector<std::string> lines;
  Status outcome;
  for (const std::string& url : urls) {
    const Result<std::string> text = Target{url, target.credentials}.fetch(call);
    if (!text.ok()) {
      fmt::print(stderr, "{}\n", message_of(at(url, text.status())));
      outcome = unavailable("the lines of those nodes are missing");
      continue;
    }
    for (const auto line : absl::StrSplit(*text, '\n', absl::SkipEmpty())) lines.emplace_back(line);
  }
  std::ranges::sort(lines);
  // A node may have been asked under two addresses.
  lines.erase(std::ranges::unique(lines).begin(), lines.end());
  for (const std::string& line : lines) fmt::print("{}\n", line);
  return outcome;
}

const Command kAccessLog("access-log", "Print the logins, refusals and statements of all nodes",
                         [](Arguments& arguments) {
                           auto name =
                               arguments.filter("--name", "Only those of the token with this name");
                           auto strangers =
                               arguments.flag("--strangers", "Only those without a known token");
                           auto since = arguments.option<std::string>(
                               "--since", "A length of time, or a time in RFC 3339", "24h");
                           auto target = arguments.target();
                           return [=] { return print_log(*target, *name, *strangers, *since); };
                         });

}  // namespace
}  // namespace weir
