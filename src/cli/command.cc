#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <map>
#include <ranges>

#include "base/version.h"
#include "cli/owner.h"

namespace weir {
namespace {

constexpr const char* kInstalledConfig = "/etc/weir/weir.toml";
constexpr const char* kSetHelp = "KEY=VALUE, overriding the file";

struct Declared {
  std::string help;
  Command::Declare declare;
};

std::map<std::string, Declared>& commands() {
  static std::map<std::string, Declared> declared;
  return declared;
}

// The subcommand with this name of one or two words.
CLI::App* add_subcommand(CLI::App& app, std::map<std::string, CLI::App*>& groups,
                         const std::string& name, const std::string& help) {
  const size_t space = name.find(' ');
  if (space == std::string::npos) return app.add_subcommand(name, help);
  CLI::App*& group = groups[name.substr(0, space)];
  if (group == nullptr) group = app.add_subcommand(name.substr(0, space))->require_subcommand(0, 1);
  const std::string verb = name.substr(space + 1);
  const std::string& verbs = group->get_description();
  group->description(verbs.empty() ? verb : verbs + " | " + verb);
  return group->add_subcommand(verb, help);
}

}  // namespace

template <class T>
std::shared_ptr<T> Arguments::option(const std::string& name, const std::string& help, T fallback) {
  auto value = std::make_shared<T>(std::move(fallback));
  CLI::Option* added = app_.add_option(name, *value, help);
  // Or a list would swallow the positional arguments after it.
  if (name.starts_with('-')) added->allow_extra_args(false);
  if (*value != T{}) added->capture_default_str();
  return value;
}

template <class T>
std::shared_ptr<T> Arguments::required(const std::string& name, const std::string& help) {
  auto value = std::make_shared<T>();
  app_.add_option(name, *value, help)->required();
  return value;
}

#define WEIR_ARGUMENT_TYPE(T)                                                               \
  template std::shared_ptr<T> Arguments::option(const std::string&, const std::string&, T); \
  template std::shared_ptr<T> Arguments::required(const std::string&, const std::string&)
WEIR_ARGUMENT_TYPE(std::string);
WEIR_ARGUMENT_TYPE(std::vector<std::string>);
WEIR_ARGUMENT_TYPE(uint64_t);
WEIR_ARGUMENT_TYPE(int64_t);
WEIR_ARGUMENT_TYPE(double);

std::shared_ptr<std::string> Arguments::filter(const std::string& name, const std::string& help) {
  auto value = option<std::string>(name, help);
  app_.get_option(name)->check([](const std::string& given) -> std::string {
    return given.empty() ? "it is empty. To pick all, leave it out" : "";
  });
  return value;
}

std::shared_ptr<bool> Arguments::flag(const std::string& name, const std::string& help) {
  auto value = std::make_shared<bool>();
  app_.add_flag(name, *value, help);
  return value;
}

std::function<Result<Settings>()> Arguments::settings() {
  auto file = option<std::string>("--config", "The node's TOML file");
  auto overrides = option<std::vector<std::string>>("--set", kSetHelp);
  return [=] { return Settings::load(*file, *overrides); };
}

std::function<Result<Settings>()> Arguments::node_settings() {
  auto file = option<std::string>("--config", "The node's TOML file", kInstalledConfig);
  auto overrides = option<std::vector<std::string>>("--set", kSetHelp);
  return [=, is_first = true]() mutable -> Result<Settings> {
    if (std::exchange(is_first, false)) WEIR_TRY(become_owner_of(*file));
    return Settings::load(*file, *overrides);
  };
}

std::shared_ptr<Target> Arguments::target(bool is_required) {
  auto target = std::make_shared<Target>();
  app_.add_option("--url", target->url, "A node, such as https://HOST:8086")
      ->envname("WEIR_URL")
      // Left to libcurl, a bare host would get the token in clear.
      ->check([](const std::string& url) {
        return url.starts_with("https://") || url.starts_with("http://") || url == "-"
                   ? ""
                   : "it must begin with https:// or http://";
      })
      ->transform(
          [](const std::string& url) { return url.substr(0, url.find_last_not_of('/') + 1); })
      ->required(is_required);
  app_.add_option("--token", target->credentials.token, "Your token")->envname("WEIR_TOKEN");
  app_.add_option("--ca", target->credentials.tls.authority, "The site's authority, in PEM")
      ->envname("WEIR_CA");
  return target;
}

Command::Command(const char* name, const char* help, Declare declare) {
  WEIR_CHECK(commands().emplace(name, Declared{help, std::move(declare)}).second);
}

int run_command(int argc, char** argv) {
  CLI::App app("Weir carries time series from substations to an office through data diodes.",
               "weir");
  app.set_version_flag("--version", std::string(version()));
  app.require_subcommand(0, 1);

  std::map<std::string, CLI::App*> groups;
  std::vector<std::pair<CLI::App*, Action>> actions;
  for (const auto& [name, command] : commands()) {
    CLI::App* subcommand = add_subcommand(app, groups, name, command.help);
    if (command.help.empty()) subcommand->group("");
    Arguments arguments(*subcommand);
    actions.emplace_back(subcommand, command.declare(arguments));
  }
  // The parser would let `--db=` take the next word. It wants the last word first.
  std::vector<std::string> words;
  for (std::string word : std::span(argv, argc).subspan(1) | std::views::reverse) {
    if (word.starts_with("--") && word.find('=') == word.size() - 1) {
      words.emplace_back();
      word.pop_back();
    }
    words.push_back(std::move(word));
  }
  try {
    app.parse(words);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }

  for (const auto& [subcommand, action] : actions) {
    if (!subcommand->parsed()) continue;
    const Status status = action();
    if (!status.ok()) fmt::print(stderr, "weir: {}\n", message_of(status));
    return status.ok() ? 0 : 1;
  }
  fmt::print(stderr, "{}", app.help());
  return 1;
}

}  // namespace weir
