#include "link/outbox/url_outbox.h"
#include "link/send/sender.h"
#include "node/tokens.h"

namespace weir {
namespace {

using Text = Setting<std::string>;

const Text kKeyFile{"link.key_file", "", "The plant's signing key, from `weir key new`."};
const Text kNextKeyFile{"link.next_key_file", "",
                        "A second key that signs too, during a rotation."};
const Text kOutbox{"link.outbox", "",
                   "The folder that the diode takes files from: a path, or an http, https, ftp, "
                   "ftps, ftpes or sftp URL."};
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

Result<std::unique_ptr<Outbox>> open_outbox(const Settings& settings, FileSystem& fs,
                                            const std::string& node) {
  const std::string place = settings.get(kOutbox);
  if (place.empty()) return invalid("must name a folder or a URL");
  const size_t scheme_size = place.find("://");
  if (scheme_size == std::string::npos) {
    const std::string folder = settings.path(kOutbox);
    const std::string beside = settings.path(kStaging);
    const std::string staging = (beside.empty() ? folder : beside) + "/.staging-" + node;
    const bool mirrored = settings.get(kRemoveAfter) > Duration{};
    return mirrored ? mirrored_folder_outbox(folder, staging) : folder_outbox(fs, folder, staging);
  }
  UrlOutboxOptions options{.url = place.ends_with('/') ? place : place + '/',
                           .node = node,
                           .authority = settings.path(kAuthority),
                           .known_hosts = settings.path(kKnownHosts),
                           .ssh_key = settings.path(kSshKeyFile)};
  if (const std::string path = settings.path(kTokenFile); !path.empty()) {
    WEIR_ASSIGN(options.secret, read_secret(path));
  }
  const std::string scheme = place.substr(0, scheme_size);
  if (scheme == "http" || scheme == "https") return http_outbox(std::move(options));
  if (scheme == "ftp" || scheme == "ftps" || scheme == "ftpes" || scheme == "sftp") {
    return file_server_outbox(std::move(options));
  }
  return invalid("a URL must begin with http, https, ftp, ftps, ftpes or sftp");
}

}  // namespace

Result<SenderOptions> SenderOptions::from(const Settings& settings, FileSystem& fs,
                                          const std::string& node) {
  SenderOptions options{.outbox_bytes_max = settings.get(kOutboxMax).bytes};
  WEIR_ASSIGN(options.budget, Budget::from(settings));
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

}  // namespace weir
