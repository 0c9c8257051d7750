#include "office/cluster/cold_settings.h"

#include <absl/strings/str_split.h>

#include <filesystem>

#include "base/hash.h"
#include "net/s3_objects.h"
#include "store/common/retention_setting.h"

namespace weir::office {
namespace {

using Text = Setting<std::string>;

const Text kCold{"office.cold", "",
                 "Where old files go: s3://BUCKET/FOLDER, or a folder that all nodes share."};
const Text kHot{"office.hot", "7d", "How long replicas keep their own copy of a row."};
const Text kEndpoint{"office.cold_endpoint", "", "The bucket's server, as https://HOST:PORT."};
const Text kRegion{"office.cold_region", "us-east-1", "The bucket's region."};
const Text kKeyFile{"office.cold_key_file", "",
                    "A file with the bucket's access key and, on a second line, its secret."};
const Text kAuthority{"office.cold_authority", "",
                      "The certificate of whoever signed the server's. By default, the system's."};

// It is read for each request, so the key can change while the node runs.
Result<S3Key> read_key(const std::string& path, const std::string& where) {
  Result<std::string> text = path.empty() ? std::string() : read_file(posix_file_system(), path);
  WEIR_TRY(at(where, text.status()));
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text->starts_with(kByteOrderMark)) text->erase(0, kByteOrderMark.size());
  std::vector<std::string> words =
      absl::StrSplit(*text, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  if (words.size() != 2 && words.size() != 3) {
    return invalid(
        "{}: must name a file with only the access key, on a second line its secret, and on a "
        "third any session token",
        where);
  }
  words.resize(3);
  return S3Key{words[0], words[1], words[2]};
}

Result<std::shared_ptr<ObjectStore>> read_bucket(const Settings& settings) {
  S3Options s3{.url = settings.get(kCold),
               .endpoint = settings.get(kEndpoint),
               .region = settings.get(kRegion),
               .authority = settings.path(kAuthority)};
  if (!s3.endpoint.starts_with("https://") && !s3.endpoint.starts_with("http://")) {
    return invalid("{}: must name the bucket's server, as https://HOST:PORT",
                   settings.where(kEndpoint.key()));
  }
  s3.key = std::bind_front(read_key, settings.path(kKeyFile), settings.where(kKeyFile.key()));
  WEIR_TRY(s3.key().status());
  Result<std::shared_ptr<ObjectStore>> bucket = s3_objects(std::move(s3));
  WEIR_TRY(at(settings.where(kCold.key()), bucket.status()));
  return bucket;
}

}  // namespace

Status read_cold_settings(const Settings& settings, const NodeConfig& node,
                          OfficeOptions& options) {
  const Result<Duration> hot = parse_keep(settings.get(kHot));
  WEIR_TRY(at(settings.where(kHot.key()), hot.status()));
  if (*hot < 1s) return invalid("{}: must be a second or more", settings.where(kHot.key()));
  options.hot = *hot;
  if (settings.get(kCold).empty()) return ok();
  if (settings.get(kCold).find("://") != std::string::npos) {
    WEIR_ASSIGN(options.cold, read_bucket(settings));
    return ok();
  }
  const std::string data = std::filesystem::absolute(node.data_folder).lexically_normal();
  const std::string folder = std::filesystem::absolute(settings.path(kCold)).lexically_normal();
  if (*std::filesystem::path(folder).lexically_relative(data).begin() != "..") {
    return invalid("{}: must lie outside node.data", settings.where(kCold.key()));
  }
  const auto self = std::ranges::find(node.peers, node.name, &Peer::name);
  const uint64_t machine = checksum(self == node.peers.end() ? data : self->url + data);
  options.cold =
      folder_objects(posix_file_system(), folder, fmt::format("{}-{:016x}", node.name, machine));
  return ok();
}

}  // namespace weir::office
