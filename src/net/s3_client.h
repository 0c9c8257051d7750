// The requests of one bucket: signed, and repeated while that is of use. Any thread may call.
#pragma once

#include <boost/property_tree/ptree.hpp>
#include <mutex>

#include "net/http_client.h"
#include "net/s3_objects.h"

namespace weir::s3 {

using Xml = boost::property_tree::ptree;

// Empty if it is malformed.
Xml parse_xml(const std::string& text);

class Client {
 public:
  Client(S3Options options, std::string bucket_url)
      : options_(std::move(options)), bucket_url_(std::move(bucket_url)) {}

  const S3Options& options() const { return options_; }
  const std::string& bucket_url() const { return bucket_url_; }

  // The call must be safe to repeat, and its URL must have the parameters in order, each with its
  // "=". It may take any time while bytes flow. The errors are as in ObjectStore, and an upload in
  // parts that the store no longer knows is `not_found` too.
  Result<HttpResponse> ask(HttpCall call);
  // The same for a PUT with these bytes, and their checksum.
  Result<HttpResponse> put(const std::string& url, std::string bytes);

 private:
  Result<HttpResponse> ask_once(HttpCall call);
  Status failure_in(const HttpResponse& answer) const;

  const S3Options options_;
  const std::string bucket_url_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<HttpClient>> idle_;
};

}  // namespace weir::s3
