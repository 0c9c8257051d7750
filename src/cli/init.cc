#include "site/init.h"

#include <absl/strings/str_split.h>

#include "cli/command.h"

namespace weir {
namespace {

using Text = std::string;
using Texts = std::vector<std::string>;

// Declares what every kind of site takes, and returns the action that runs `init` on it.
Action site_action(Arguments& arguments, std::function<Result<Text>(const InitOptions&)> init) {
  const auto folder = arguments.required<Text>("--dir", "A new folder for the site");
  const auto hosts = arguments.required<Text>("--hosts", "HOST or HOST:PORT, with commas between");
  const auto data = arguments.option<Text>("--data", "Where nodes keep data", "/var/lib/weir");
  const auto overrides = arguments.option<Texts>("--set", "KEY=VALUE, for every node");
  const auto copies = arguments.option<Texts>("--copy", "A file to put in every node's folder");
  const auto plaintext = arguments.flag("--plaintext", "No TLS: tokens cross the network in clear");
  const auto update = arguments.flag("--update", "Rewrite an existing site, keeping its secrets");
  const auto rotate = arguments.option<std::string>(
      "--rotate", "Change the site's authority and secret, in three steps: trust, use and finish");
  return [=, init = std::move(init)]() -> Status {
    WEIR_ASSIGN(const Text advice, init({.folder = *folder,
                                         .hosts = absl::StrSplit(*hosts, ',', absl::SkipEmpty()),
                                         .data_folder = *data,
                                         .overrides = *overrides,
                                         .copies = *copies,
                                         .plaintext = *plaintext,
                                         .update = *update,
                                         .rotate = *rotate}));
    fmt::print("{}", advice);
    return ok();
  };
}

const Command kPlant(
    "init plant", "Write a substation's configs, keys and certificates", [](Arguments& arguments) {
      const auto source =
          arguments.required<Text>("--source", "The substation's name, such as s01");
      const auto outbox =
          arguments.required<Texts>("--outbox", "The diode's folder or URL; twice for two diodes");
      const auto gateway = arguments.flag(
          "--gateway",
          "A gateway takes the diode's files, so fill the link for the fastest catch-up");
      return site_action(arguments, [=](const InitOptions& options) {
        return init_plant(options, *source, *outbox, *gateway);
      });
    });

const Command kOffice(
    "init office", "Write the office's configs, tokens and certificates", [](Arguments& arguments) {
      const auto sources = arguments.option<Texts>("--source", "A plant's .pub file, or its text");
      const auto zones =
          arguments.option<Text>("--zones", "Each host's rack or room, with commas between");
      return site_action(arguments, [=](const InitOptions& options) {
        return init_office(options, *sources, absl::StrSplit(*zones, ',', absl::SkipEmpty()));
      });
    });

const Command kGateway("init gateway", "Write a gateway's config, tokens and certificate",
                       [](Arguments& arguments) {
                         const auto hosts = arguments.required<Texts>(
                             "--office", "NAME=HOSTS: an office to feed, and all its nodes");
                         const auto tokens = arguments.option<Texts>(
                             "--office-token", "NAME=FILE: a gateway's token of that office");
                         const auto authorities = arguments.option<Texts>(
                             "--office-ca", "NAME=FILE: that office's authority.crt");
                         return site_action(arguments, [=](const InitOptions& options) {
                           return init_gateway(options, {*hosts, *tokens, *authorities});
                         });
                       });

const Command kRelay("init relay", "Write a stand-in diode's config, tokens and certificate",
                     [](Arguments& arguments) { return site_action(arguments, init_relay); });

}  // namespace
}  // namespace weir
