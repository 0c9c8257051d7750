#include "net/s3_objects.h"

#include <absl/strings/ascii.h>

#include <set>

#include "base/hash.h"
#include "base/log.h"
#include "base/printable.h"
#include "net/s3_client.h"

namespace weir {
namespace {

using s3::parse_xml;
using s3::Xml;

constexpr std::string_view kScheme = "s3://";
// Each chain of a node may have one. Beyond these, an upload that fails is given up.
constexpr size_t kUnfinishedMax = 64;

std::string header_of(const HttpResponse& answer, const std::string& name) {
  const auto found = answer.headers.find(name);
  return found == answer.headers.end() ? "" : found->second;
}

class S3Objects final : public ObjectStore {
 public:
  S3Objects(const S3Options& options, const std::string& bucket, std::string folder)
      : client_(options, options.endpoint + "/" + bucket), folder_(std::move(folder)) {}

  std::string url() const override { return client_.options().url; }

  Status read_into(const std::string& key, uint64_t offset, char* out, size_t size) override {
    const std::string range = fmt::format("bytes={}-{}", offset, offset + size - 1);
    WEIR_ASSIGN(const HttpResponse answer,
                client_.ask({.url = url_of(key), .headers = {{"Range", range}}}));
    if (answer.status != 206 && offset > 0) return unavailable("{} ignores ranges", url());
    if (answer.body.size() < size) return corrupt("it ends too soon");
    answer.body.copy(out, size);
    return ok();
  }

  // A large upload that fails is kept, so that the next try goes on with it.
  Status put(const std::string& key, const File& contents) override {
    WEIR_ASSIGN(const uint64_t size, contents.size());
    if (size <= client_.options().part_bytes) {
      WEIR_ASSIGN(std::string bytes, contents.read(0, size));
      return client_.put(url_of(key), std::move(bytes)).status();
    }
    Upload upload;
    if (const std::lock_guard lock(mutex_); unfinished_.contains(key)) {
      upload = std::move(unfinished_.extract(key).mapped());
    }
    Status sent = put_in_parts(key, contents, size, upload);
    if (absl::IsNotFound(sent)) return unavailable("{} has dropped an upload", url());
    if (sent.ok() || upload.id.empty()) return sent;
    if (const std::lock_guard lock(mutex_);
        unfinished_.size() < kUnfinishedMax && unfinished_.try_emplace(key, upload).second) {
      return sent;
    }
    give_up(key, upload);
    return sent;
  }

  Result<std::vector<ObjectInfo>> list(const std::string& prefix) override {
    std::vector<ObjectInfo> objects;
    std::set<std::string> tokens;
    // The signature needs the parameters in order.
    for (std::string next = "list-type=2";;) {
      const std::string url =
          fmt::format("{}?{}&prefix={}", client_.bucket_url(), next, url_escape(folder_ + prefix));
      WEIR_ASSIGN(const HttpResponse answer, client_.ask({.url = url}));
      const Xml tree = parse_xml(answer.body);
      const auto page = tree.get_child_optional("ListBucketResult");
      if (!page) return unavailable("{} gives no list of a bucket", client_.bucket_url());
      for (const auto& [name, entry] : *page) {
        const std::string key = entry.get("Key", "");
        if (name != "Contents" || !key.starts_with(folder_)) continue;
        if (!objects.empty() && key == folder_ + objects.front().key)
          return unavailable("{} repeats a page of a list", client_.bucket_url());
        objects.push_back({key.substr(folder_.size()), entry.get("Size", uint64_t{0})});
      }
      if (!page->get("IsTruncated", false)) return objects;
      const std::string token = page->get("NextContinuationToken", "");
      // A server that knows only the first version of the call goes on after a key.
      next = token.empty() && !objects.empty()
                 ? "marker=" + url_escape(folder_ + objects.back().key)
                 : fmt::format("continuation-token={}&list-type=2", url_escape(token));
      if (!tokens.insert(next).second)
        return unavailable("{} repeats a page of a list", client_.bucket_url());
    }
  }

  // A bucket with versions only hides the object. One that does not let them go may have a rule of
  // its own for that, so it is no failure.
  Status remove(const std::string& key) override {
    const Result<HttpResponse> answer = client_.ask({.method = "DELETE", .url = url_of(key)});
    if (!answer.ok()) return absl::IsNotFound(answer.status()) ? ok() : answer.status();
    if (header_of(*answer, "x-amz-delete-marker") != "true") return ok();
    const Status erased = remove_versions(key, header_of(*answer, "x-amz-version-id"));
    const std::lock_guard lock(mutex_);
    if (!erased.ok() && versions_kept_.ok()) {
      versions_kept_ = unavailable(
          "{} keeps old versions, which take room and hold expired rows. "
          "Let this office's key list and delete versions, or give the "
          "bucket a rule that expires them ({})",
          url(), message_of(erased));
      log::warning("{}", message_of(versions_kept_));
    }
    if (erased.ok()) versions_kept_ = ok();
    return ok();
  }

  Status check_frees_room() const override {
    const std::lock_guard lock(mutex_);
    return versions_kept_;
  }

 private:
  struct Upload {
    std::string id;
    std::vector<std::pair<uint64_t, std::string>> parts;  // each one's checksum, and its tag
  };

  std::string url_of(const std::string& key) const {
    return client_.bucket_url() + "/" + folder_ + key;
  }
  std::string url_of(const std::string& key, const Upload& upload) const {
    return fmt::format("{}?uploadId={}", url_of(key), url_escape(upload.id));
  }

  Result<Xml> post(const std::string& url, std::string_view body) {
    WEIR_ASSIGN(const HttpResponse answer,
                client_.ask({.method = "POST",
                             .url = url,
                             .body = body,
                             .headers = {{"Content-Type", "application/octet-stream"}}}));
    return parse_xml(answer.body);
  }

  Status put_in_parts(const std::string& key, const File& contents, uint64_t size, Upload& upload) {
    if (upload.id.empty()) {
      WEIR_ASSIGN(const Xml begun, post(url_of(key) + "?uploads=", ""));
      upload.id = begun.get("InitiateMultipartUploadResult.UploadId", "");
      if (upload.id.empty()) return unavailable("{} begins no upload in parts", url());
    }
    const uint64_t part_bytes = client_.options().part_bytes;
    upload.parts.resize((size + part_bytes - 1) / part_bytes);
    std::string listed;
    for (size_t index = 0; index < upload.parts.size(); ++index) {
      const uint64_t offset = index * part_bytes;
      WEIR_ASSIGN(std::string bytes, contents.read(offset, std::min(part_bytes, size - offset)));
      auto& [sent, tag] = upload.parts[index];
      if (const uint64_t sum = checksum(bytes); tag.empty() || sent != sum) {
        const std::string url = fmt::format("{}?partNumber={}&uploadId={}", url_of(key), index + 1,
                                            url_escape(upload.id));
        tag.clear();
        WEIR_ASSIGN(const HttpResponse answer, client_.put(url, std::move(bytes)));
        upload.parts[index] = {sum, header_of(answer, "etag")};
      }
      listed +=
          fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", index + 1, tag);
    }
    // A store may report a failure in an answer that began as a success. Its parts may be at fault.
    const Result<Xml> ended = post(
        url_of(key, upload), "<CompleteMultipartUpload>" + listed + "</CompleteMultipartUpload>");
    if (ended.ok() && ended->count("CompleteMultipartUploadResult") > 0) return ok();
    give_up(key, std::exchange(upload, {}));
    WEIR_TRY(ended.status());
    return unavailable("{} cannot join an upload's parts: {}", url(),
                       printable(ended->get("Error.Message", "")));
  }

  void give_up(const std::string& key, const Upload& upload) {
    client_.ask({.method = "DELETE", .url = url_of(key, upload)}).IgnoreError();
  }

  // Those from before the marker, and then that. A later one has been written since.
  Status remove_versions(const std::string& key, const std::string& marker) {
    const auto remove_one = [&](const std::string& id) {
      const std::string url = fmt::format("{}?versionId={}", url_of(key), url_escape(id));
      return client_.ask({.method = "DELETE", .url = url}).status();
    };
    const std::string listing = fmt::format(
        "{}?max-keys=20&prefix={}&versions=", client_.bucket_url(), url_escape(folder_ + key));
    WEIR_ASSIGN(const HttpResponse answer, client_.ask({.url = listing}));
    const Xml page = parse_xml(answer.body).get_child("ListVersionsResult", {});
    std::vector<std::string> earlier;
    bool is_latest = false;
    for (const auto& [name, entry] : page) {
      if (entry.get("Key", "") != folder_ + key) continue;
      const std::string id = entry.get("VersionId", "");
      id == marker ? void(is_latest = entry.get("IsLatest", false)) : earlier.push_back(id);
    }
    if (!is_latest) return page.empty() ? unavailable("{} lists no versions", url()) : ok();
    // Only a node's note is written so often. It has no rows, and whoever removes it is waiting.
    if (page.get("IsTruncated", false)) return ok();
    for (const std::string& id : earlier) WEIR_TRY(remove_one(id));
    return remove_one(marker);
  }

  s3::Client client_;
  std::string folder_;  // empty, or ends in a slash
  mutable std::mutex mutex_;
  std::map<std::string, Upload> unfinished_;  // by key
  Status versions_kept_;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> s3_objects(S3Options options) {
  while (options.endpoint.ends_with('/')) options.endpoint.pop_back();
  std::string path = options.url.substr(std::min(kScheme.size(), options.url.size()));
  if (!path.ends_with('/')) path += '/';
  const auto is_plain = [](char letter) {
    return absl::ascii_isalnum(letter) || std::ranges::count(std::string_view("/-._"), letter) > 0;
  };
  if (!options.url.starts_with(kScheme) || !std::ranges::all_of(path, is_plain) ||
      ("/" + path).find("//") != std::string::npos) {
    return invalid("must be s3://BUCKET or s3://BUCKET/FOLDER, in letters, digits and \"-._\"");
  }
  const size_t slash = path.find('/');
  return std::make_shared<S3Objects>(options, path.substr(0, slash), path.substr(slash + 1));
}

}  // namespace weir
