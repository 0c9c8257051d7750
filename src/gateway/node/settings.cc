#include "gateway/node/settings.h"

#include "base/name.h"
#include "net/address.h"
#include "node/tokens.h"

namespace weir::gateway {
namespace {

const Setting<std::vector<std::string>> kUrls{
    "offices.*.urls", "", "The client ports of an office's nodes, for a gateway to deliver to."};
const Setting<std::string> kToken{"offices.*.token_file", "",
                                  "A file with a token of that office, in the role `gateway`."};
const Setting<std::string> kAuthority{"offices.*.authority", "",
                                      "That office's certificate authority, in PEM."};
const Setting<std::string> kLanding{
    "gateway.landing", "", "A folder that the diode writes to. Weir removes its own files."};
const Setting<Duration> kLandingPoll{"gateway.landing_poll", "20ms", "How often to look there."};
const Setting<Duration> kLandingSettle{
    "gateway.landing_settle", "10s", "A short file that has not grown for this long is truncated."};
const Setting<Duration> kKeep{"gateway.keep", "30d",
                              "How long delivered spans stay in the cache, if there is room."};
const Setting<ByteSize> kCacheMax{"gateway.cache_max", "0",
                                  "Disk for the finished spans of all chains; 0 for all there is."};
const Setting<ByteSize> kSpoolMax{"gateway.spool_max", "64GB",
                                  "Disk for the packets of each chain that wait to be solved."};
const Setting<ByteSize> kTooNewMax{"gateway.too_new_max", "4GB",
                                   "Disk for files that wait for an upgrade."};
const Setting<Duration> kSilence{"gateway.silence", "10s",
                                 "A diode or an office that is silent this long raises an alarm."};

Result<std::string> read_url(std::string url, bool allows_plaintext) {
  while (url.ends_with('/')) url.pop_back();
  const Result<Address> address = parse_address(url);
  if (!address.ok() || (!url.starts_with("http://") && !url.starts_with("https://"))) {
    return invalid("'{}' is not a URL such as https://office1.example:8086", url);
  }
  if (address->tls || address->loopback() || allows_plaintext) return url;
  return invalid("{} would carry the token in the clear; use https", url);
}

Result<OfficeAddress> read_office(const Settings& settings, const std::string& name) {
  const auto about = [&](const char* key, const Status& status) {
    return at(settings.where(fmt::format("offices.{}.{}", name, key)), status);
  };
  WEIR_TRY(about("urls", check_name(name)));
  OfficeAddress office;
  for (const std::string& text : settings.get(kUrls, name)) {
    const Result<std::string> url = read_url(text, settings.text_of("tls.plaintext") == "true");
    WEIR_TRY(about("urls", url.status()));
    office.urls.push_back(*url);
  }
  if (office.urls.empty()) return about("urls", invalid("must name the office's nodes"));
  if (settings.get(kToken, name).empty()) return about("token_file", invalid("must be set"));
  const Result<std::string> token = read_secret(settings.path(kToken, name));
  WEIR_TRY(about("token_file", token.status()));
  office.credentials = {.token = *token, .tls = {.authority = settings.path(kAuthority, name)}};
  WEIR_TRY(about("authority", check_authority(office.credentials.tls.authority)));
  return office;
}

}  // namespace

Result<GatewaySettings> read_gateway_settings(const Settings& settings,
                                              const std::string& data_folder) {
  const uint64_t cache_bytes_max = settings.get(kCacheMax).bytes;
  GatewaySettings read{{.data_folder = data_folder,
                        .landing = {.folder = settings.path(kLanding),
                                    .poll = std::max<Duration>(settings.get(kLandingPoll), 1ms),
                                    .settle = settings.get(kLandingSettle)},
                        .keep = settings.get(kKeep),
                        .cache_bytes_max = cache_bytes_max > 0 ? cache_bytes_max : UINT64_MAX,
                        .spool_bytes_max = settings.get(kSpoolMax).bytes,
                        .too_new_bytes_max = settings.get(kTooNewMax).bytes,
                        .silence = settings.get(kSilence),
                        .solver_threads = solver_threads_here()}};
  WEIR_TRY(at(settings.where(kLanding.key()), read.options.landing.check_apart_from(data_folder)));
  for (const std::string& name : settings.names("offices")) {
    WEIR_ASSIGN(read.offices[name], read_office(settings, name));
  }
  if (read.offices.empty())
    return invalid("offices.NAME.urls: a gateway needs at least one office");
  return read;
}

}  // namespace weir::gateway
