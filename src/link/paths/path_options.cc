#include "link/paths/path_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "link/outbox/url_outbox.h"
#include "link/udp/udp_outbox.h"
#include "net/datagram_socket.h"
#include "node/tokens.h"

namespace weir {
namespace {

using Text = Setting<std::string>;

const Text kKeyFile{"link.key_file", "", "The plant's signing key, from `weir key new`."};
const Text kNextKeyFile{"link.next_key_file", "",
                        "A second key that signs too, during a rotation."};
const Setting<std::vector<std::string>> kOutbox{
    "link.outbox", "",
    "Where each diode takes files: a folder, or an http, https, ftp, "
    "ftps, ftpes, sftp or udp URL."};
const Text kStaging{"link.staging", "",
                    "Where files are written before they are renamed into an outbox folder: on the "
                    "same volume. By default a hidden folder inside it."};
const Text kTokenFile{
    "link.outbox_token_file", "",
    "The outbox server's token or password, or the passphrase of link.ssh_key_file."};
const Text kAuthority{"link.outbox_authority", "", "Who signed the outbox server's certificate."};
const Text kKnownHosts{"link.known_hosts", "", "A known_hosts file with the SFTP server's key."};
const Text kSshKeyFile{"link.ssh_key_file", "", "The private key to log in to SFTP with."};
const Setting<ByteSize> kOutboxMax{"link.outbox_max", "2GiB", "The most that waits in the outbox."};
const Setting<Duration> kRemoveAfter{
    "link.remove_after", "0",
    "For a diode that never deletes: the sender removes each file this long after the diode has "
    "read it, or after writing it where reads do not show."};
const Setting<uint64_t> kMtu{"link.mtu", "1500", "The largest IP packet that a UDP diode passes."};

constexpr const char* kOwn = "For one diode alone, counted from 1: in place of that link setting.";
const Setting<double> kOwnMbit{"diode.*.mbit", "", kOwn};
const Setting<double> kOwnShare{"diode.*.share", "", kOwn};
const Setting<double> kOwnFilesPerHour{"diode.*.files_per_hour", "", kOwn};
const Setting<ByteSize> kOwnFileMax{"diode.*.file_max", "", kOwn};
const Setting<ByteSize> kOwnOutboxMax{"diode.*.outbox_max", "", kOwn};
const Setting<Duration> kOwnRemoveAfter{"diode.*.remove_after", "", kOwn};
const Setting<uint64_t> kOwnMtu{"diode.*.mtu", "", kOwn};
const Text kOwnStaging{"diode.*.staging", "", kOwn};
const Text kOwnTokenFile{"diode.*.outbox_token_file", "", kOwn};
const Text kOwnAuthority{"diode.*.outbox_authority", "", kOwn};
const Text kOwnKnownHosts{"diode.*.known_hosts", "", kOwn};
const Text kOwnSshKeyFile{"diode.*.ssh_key_file", "", kOwn};

constexpr uint64_t kMtuMin = 576;
constexpr uint64_t kMtuMax = 9216;

Result<UdpLine> read_line(const Settings& path) {
  WEIR_ASSIGN(const Budget budget, Budget::from(path));
  const Result<Address> to = parse_udp_address(outbox_place(path));
  WEIR_TRY(at(path.where(kOutbox.key()), to.status()));
  const uint64_t mtu = path.get(kMtu);
  if (mtu < kMtuMin || mtu > kMtuMax) {
    return invalid("{}: must be {} to {}", path.where(kMtu.key()), kMtuMin, kMtuMax);
  }
  // A name may stand for an address of either kind.
  return UdpLine{.mbit = budget.link_mbit,
                 .mtu = static_cast<uint32_t>(mtu),
                 .ipv6 = to->host.find_first_not_of("0123456789.") != std::string::npos,
                 .losses = {budget.loss, budget.burst}};
}

Result<std::unique_ptr<Outbox>> open_outbox(const Settings& settings, FileSystem& fs,
                                            const std::string& node) {
  const std::string place = outbox_place(settings);
  WEIR_TRY(check_outbox_place(place));
  if (place.starts_with(kUdpScheme)) {
    WEIR_ASSIGN(const UdpLine line, read_line(settings));
    return udp_outbox(*parse_udp_address(place), line);
  }
  const bool mirrored = settings.get(kRemoveAfter) > Duration{};
  if (place.find("://") == std::string::npos) {
    const std::string folder = settings.resolve(place);
    const std::string beside = settings.path(kStaging);
    const std::string staging = (beside.empty() ? folder : beside) + "/.staging-" + node;
    return mirrored ? mirrored_folder_outbox(folder, staging) : folder_outbox(fs, folder, staging);
  }
  UrlOutboxOptions options{.url = place.ends_with('/') ? place : place + '/',
                           .node = node,
                           .authority = settings.path(kAuthority),
                           .known_hosts = settings.path(kKnownHosts),
                           .ssh_key = settings.path(kSshKeyFile),
                           .is_mirrored = mirrored};
  if (const std::string path = settings.path(kTokenFile); !path.empty()) {
    WEIR_ASSIGN(options.secret, read_secret(path));
  }
  if (place.starts_with("http")) return http_outbox(std::move(options));
  if (place.starts_with("sftp")) return sftp_outbox(std::move(options));
  return ftp_outbox(std::move(options));
}

Result<SenderOptions> read_path(const Settings& settings, FileSystem& fs, const std::string& node) {
  SenderOptions options{.outbox_bytes_max = settings.get(kOutboxMax).bytes};
  WEIR_ASSIGN(options.budget, path_budget(settings));
  if (settings.get(kRemoveAfter) > Duration{}) options.remove_after = settings.get(kRemoveAfter);

  if (settings.get(kKeyFile).empty()) {
    return invalid("{}: must name the plant's signing key", settings.where(kKeyFile.key()));
  }
  for (const Text* setting : {&kKeyFile, &kNextKeyFile}) {
    if (settings.get(*setting).empty()) continue;
    const Result<SigningKey> key = SigningKey::load(fs, settings.path(*setting));
    if (!key.ok()) return at(settings.where(setting->key()), key.status());
    options.keys.push_back(*key);
  }

  Result<std::unique_ptr<Outbox>> outbox = open_outbox(settings, fs, node);
  if (!outbox.ok()) return at(settings.where(kOutbox.key()), outbox.status());
  options.outbox = *std::move(outbox);
  return options;
}

}  // namespace

Result<std::vector<Settings>> settings_by_path(const Settings& settings) {
  const std::vector<std::string> places = settings.get(kOutbox);
  const std::string where = settings.where(kOutbox.key());
  if (places.size() > kLinksMax) return invalid("{}: at most {} diodes", where, kLinksMax);
  std::vector<Settings> paths(places.size(), settings);
  for (size_t i = 0; i < places.size(); ++i) {
    if (std::ranges::count(places, places[i]) > 1) {
      return invalid("{}: names {} twice", where, places[i]);
    }
    WEIR_TRY(paths[i].set(kOutbox.key(), absl::StrReplaceAll(places[i], {{",", "\\,"}})));
  }
  for (const auto& [key, value] : settings.values()) {
    const std::vector<std::string> parts = absl::StrSplit(key, '.');
    if (parts[0] != "diode") continue;
    size_t number = 0;
    if (!absl::SimpleAtoi(parts[1], &number) || number < 1 || number > paths.size()) {
      return invalid("{}: diodes are counted from 1, and link.outbox names {}", settings.where(key),
                     paths.size());
    }
    WEIR_TRY(paths[number - 1].set("link." + parts[2], value));
  }
  return paths;
}

std::string outbox_place(const Settings& path) {
  const std::vector<std::string> places = path.get(kOutbox);
  return places.empty() ? "" : places.front();
}

Status check_outbox_place(const std::string& place) {
  if (place.starts_with(kUdpScheme)) return parse_udp_address(place).status();
  const std::string scheme = place.substr(0, place.find("://"));
  for (const char* known : {"http", "https", "ftp", "ftps", "ftpes", "sftp"}) {
    if (scheme == known) return ok();
  }
  if (scheme == place) return ok();
  return invalid("a URL must begin with http, https, ftp, ftps, ftpes, sftp or udp");
}

Result<Budget> path_budget(const Settings& path) {
  WEIR_ASSIGN(Budget budget, Budget::from(path));
  if (!outbox_place(path).starts_with(kUdpScheme)) return budget;
  WEIR_ASSIGN(const UdpLine line, read_line(path));
  budget.link_mbit = line.file_mbit(budget.tick());
  return budget;
}

Result<std::vector<SenderOptions>> read_paths(const Settings& settings, FileSystem& fs,
                                              const std::string& node) {
  WEIR_ASSIGN(const std::vector<Settings> paths, settings_by_path(settings));
  if (paths.empty())
    return invalid("{}: must name a folder or a URL", settings.where(kOutbox.key()));
  std::vector<SenderOptions> all;
  for (const Settings& path : paths) {
    Result<SenderOptions> options = read_path(path, fs, node);
    if (paths.size() > 1) WEIR_TRY(at(fmt::format("diode {}", all.size() + 1), options.status()));
    WEIR_TRY(options.status());
    options->link = all.size();
    options->links = paths.size();
    all.push_back(*std::move(options));
  }
  std::ranges::stable_sort(all, {}, [](const SenderOptions& one) { return one.budget.tick(); });
  return all;
}

}  // namespace weir
