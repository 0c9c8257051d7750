#include "link/outbox/ssh_channel.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <libssh/libssh.h>
#include <netdb.h>
#include <poll.h>

#include <algorithm>
#include <array>

#include "link/outbox/known_hosts.h"
#include "net/address.h"

namespace weir {
namespace {

// A diode's firmware may be hardened or ten years old. So the strongest come first, and some that
// libssh would leave out come last. GCM is also the fastest.
constexpr const char* kCiphers =
    "aes128-gcm@openssh.com,aes256-gcm@openssh.com,chacha20-poly1305@openssh.com,aes128-ctr,"
    "aes192-ctr,aes256-ctr,aes128-cbc,aes256-cbc";
constexpr const char* kMacs =
    "hmac-sha2-256-etm@openssh.com,hmac-sha2-512-etm@openssh.com,hmac-sha2-256,hmac-sha2-512,"
    "hmac-sha1";
constexpr const char* kKeyExchanges =
    "curve25519-sha256,curve25519-sha256@libssh.org,ecdh-sha2-nistp256,ecdh-sha2-nistp384,"
    "ecdh-sha2-nistp521,diffie-hellman-group16-sha512,diffie-hellman-group18-sha512,"
    "diffie-hellman-group-exchange-sha256,diffie-hellman-group14-sha256,"
    "diffie-hellman-group14-sha1";
const std::string kRsaSignatures = "rsa-sha2-512,rsa-sha2-256,ssh-rsa";
const std::string kSignatures =
    "ssh-ed25519,ecdsa-sha2-nistp256,ecdsa-sha2-nistp384,ecdsa-sha2-nistp521," + kRsaSignatures;

constexpr int kPromptRoundsMax = 4;

using Key = std::unique_ptr<ssh_key_struct, decltype(&ssh_key_free)>;

std::string kinds_in(const std::string& known, size_t attempt) {
  std::vector<std::string> kinds;
  for (const absl::string_view line : absl::StrSplit(known, '\n', absl::SkipEmpty())) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    kinds.push_back(words[1] == "ssh-rsa" ? kRsaSignatures : words[1]);
  }
  std::ranges::rotate(kinds, kinds.begin() + attempt % kinds.size());
  return fmt::to_string(fmt::join(kinds, ","));
}

bool shows_known_key(ssh_session session, const std::string& known) {
  ssh_key shown = nullptr;
  ssh_get_server_publickey(session, &shown);
  char* text = nullptr;
  if (ssh_pki_export_pubkey_base64(Key(shown, ssh_key_free).get(), &text) != SSH_OK) return false;
  const std::unique_ptr<char, decltype(&ssh_string_free_char)> owner(text, ssh_string_free_char);
  return known.find(fmt::format(" {}\n", text)) != std::string::npos;
}

}  // namespace

SshChannel::SshChannel() : session_(ssh_new()) { WEIR_CHECK(session_ != nullptr); }

SshChannel::~SshChannel() { ssh_free(session_); }

Result<std::unique_ptr<SshChannel>> SshChannel::open(const UrlOutboxOptions& options,
                                                     size_t attempt) {
  WEIR_ASSIGN(const ServerUrl url, parse_server_url(options.url));
  const std::string port = std::to_string(url.port.value_or(22));
  WEIR_ASSIGN(const std::string file, read_file(posix_file_system(), options.known_hosts));
  const std::string known = plain_known_hosts(file, url.host, port);
  if (known.empty()) return unavailable("link.known_hosts has no key for this server");

  WEIR_ASSIGN(const auto found, resolve(url.host, 0));
  std::unique_ptr<SshChannel> channel;
  for (const addrinfo* next = found.get(); channel == nullptr; next = next->ai_next) {
    std::array<char, NI_MAXHOST> number{};
    getnameinfo(next->ai_addr, next->ai_addrlen, number.data(), number.size(), nullptr, 0,
                NI_NUMERICHOST);
    std::unique_ptr<SshChannel> tried(new SshChannel);
    Status connected = tried->connect(number.data(), port, kinds_in(known, attempt));
    if (next->ai_next == nullptr) WEIR_TRY(connected);
    if (connected.ok()) channel = std::move(tried);
  }
  if (!shows_known_key(channel->session_, known)) {
    return unavailable("the server's key is not the one in link.known_hosts");
  }
  if (!url.user.empty()) ssh_options_set(channel->session_, SSH_OPTIONS_USER, url.user.c_str());
  WEIR_TRY(channel->log_in(options));
  return channel;
}

Status SshChannel::connect(const std::string& address, const std::string& port,
                           const std::string& kinds) {
  const bool no = false;
  const int yes = 1;
  const std::initializer_list<std::pair<ssh_options_e, const void*>> options{
      {SSH_OPTIONS_PROCESS_CONFIG, &no},
      {SSH_OPTIONS_SSH_DIR, "/nonexistent"},
      {SSH_OPTIONS_NODELAY, &yes},
      {SSH_OPTIONS_HOST, address.c_str()},
      {SSH_OPTIONS_PORT_STR, port.c_str()},
      {SSH_OPTIONS_HOSTKEYS, kinds.c_str()},
      {SSH_OPTIONS_PUBLICKEY_ACCEPTED_TYPES, kSignatures.c_str()},
      {SSH_OPTIONS_KEY_EXCHANGE, kKeyExchanges},
      {SSH_OPTIONS_CIPHERS_C_S, kCiphers},
      {SSH_OPTIONS_CIPHERS_S_C, kCiphers},
      {SSH_OPTIONS_HMAC_C_S, kMacs},
      {SSH_OPTIONS_HMAC_S_C, kMacs}};
  for (const auto& [option, value] : options) {
    if (ssh_options_set(session_, option, value) != SSH_OK) return error();
  }
  // Some of libssh's blocking calls have no limit on their time.
  ssh_set_blocking(session_, 0);
  return succeed([this] { return ssh_connect(session_); });
}

Status SshChannel::log_in(const UrlOutboxOptions& options) {
  // This also fetches the ways of logging in, and the signatures that the server takes.
  WEIR_ASSIGN(const int unasked,
              finish([this] { return ssh_userauth_none(session_, nullptr); }, SSH_AUTH_AGAIN));
  if (unasked != SSH_AUTH_SUCCESS) {
    WEIR_TRY(options.ssh_key.empty() ? log_in_by_password(options.secret) : log_in_by_key(options));
  }
  channel_ = ssh_channel_new(session_);
  WEIR_TRY(succeed([this] { return ssh_channel_open_session(channel_); }));
  return succeed([this] { return ssh_channel_request_sftp(channel_); });
}

Status SshChannel::log_in_by_key(const UrlOutboxOptions& options) {
  WEIR_ASSIGN(std::string text, read_file(posix_file_system(), options.ssh_key));
  std::erase_if(text, [](unsigned char c) { return c == '\r' || c == 0 || c >= 0x80; });
  ssh_key read = nullptr;
  if (ssh_pki_import_privkey_base64(text.c_str(), options.secret.c_str(), nullptr, nullptr,
                                    &read) != SSH_OK) {
    return unavailable(
        "link.ssh_key_file cannot be opened as a private key. Its passphrase, if it has one, "
        "belongs in link.outbox_token_file");
  }
  const Key key(read, ssh_key_free);
  const auto offer = [&] { return ssh_userauth_publickey(session_, nullptr, key.get()); };
  WEIR_ASSIGN(const int outcome, finish(offer, SSH_AUTH_AGAIN));
  if (outcome == SSH_AUTH_SUCCESS) return ok();
  return at("the server does not take the key in link.ssh_key_file for this user", error());
}

Status SshChannel::log_in_by_password(const std::string& password) {
  Result<int> outcome = SSH_AUTH_DENIED;
  if ((ssh_userauth_list(session_, nullptr) & SSH_AUTH_METHOD_PASSWORD) != 0) {
    outcome = finish([&] { return ssh_userauth_password(session_, nullptr, password.c_str()); },
                     SSH_AUTH_AGAIN);
  }
  // Some servers take a password only as the answer to a prompt.
  const auto go_on = [this] { return ssh_userauth_kbdint(session_, nullptr, nullptr); };
  if (outcome.ok() && *outcome == SSH_AUTH_DENIED) outcome = finish(go_on, SSH_AUTH_AGAIN);
  for (int round = 0; round < kPromptRoundsMax && outcome.ok() && *outcome == SSH_AUTH_INFO;
       ++round) {
    for (int i = 0; i < ssh_userauth_kbdint_getnprompts(session_); ++i) {
      ssh_userauth_kbdint_setanswer(session_, i, password.c_str());
    }
    outcome = finish(go_on, SSH_AUTH_AGAIN);
  }
  if (!outcome.ok() || *outcome == SSH_AUTH_SUCCESS) return outcome.status();
  return unavailable("the server does not take the password in link.outbox_token_file");
}

Status SshChannel::write(std::string_view bytes) {
  const auto write_some = [&] {
    const int size = ssh_channel_write(channel_, bytes.data(), bytes.size());
    return size == 0 ? SSH_AGAIN : size;
  };
  while (!bytes.empty()) {
    WEIR_ASSIGN(const int size, finish(write_some, SSH_AGAIN));
    bytes.remove_prefix(size);
  }
  return ok();
}

Result<std::string> SshChannel::read(size_t size) {
  std::string bytes(size, '\0');
  size_t filled = 0;
  const auto read_some = [&] {
    const int more = ssh_channel_read_nonblocking(channel_, &bytes[filled], size - filled, 0);
    if (more != 0) return more;
    return ssh_channel_is_eof(channel_) != 0 ? SSH_EOF : SSH_AGAIN;
  };
  while (filled < size) {
    WEIR_ASSIGN(const int more, finish(read_some, SSH_AGAIN));
    filled += more;
  }
  return bytes;
}

Result<int> SshChannel::finish(const std::function<int()>& call, int again) {
  // A call may take in what the next one needs, so no wait is long.
  constexpr int kPollMs = 2;
  const auto deadline = std::chrono::steady_clock::now() + kServerStillMax;
  int outcome = call();
  for (; outcome == again; outcome = call()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return unavailable("nothing has moved for {}", format_duration(kServerStillMax));
    }
    pollfd socket{.fd = ssh_get_fd(session_), .events = POLLIN};
    if ((ssh_get_status(session_) & SSH_WRITE_PENDING) != 0) socket.events |= POLLOUT;
    ::poll(&socket, 1, kPollMs);
  }
  if (outcome < 0) return error();
  return outcome;
}

Status SshChannel::succeed(const std::function<int()>& call) {
  return finish(call, SSH_AGAIN).status();
}

Status SshChannel::error() const {
  const std::string_view why = ssh_get_error(session_);
  return unavailable("{}", why.empty() ? "the server has closed the connection" : why);
}

}  // namespace weir
