// A bucket of any store that speaks S3. Requests name the bucket in their path.
#pragma once

#include <functional>

#include "base/object_store.h"
#include "base/time.h"

namespace weir {

struct S3Key {
  std::string id;
  std::string secret;
  std::string session_token;  // of a temporary key
};

struct S3Options {
  std::string url;       // s3://BUCKET, or s3://BUCKET/FOLDER
  std::string endpoint;  // http(s)://HOST[:PORT]
  std::string region;
  std::function<Result<S3Key>()> key;  // asked for each request, from any thread
  std::string authority;               // a file of certificates; empty for the system's
  // A larger object is uploaded in parts of this size. At 1 Mbit/s one takes a minute.
  uint64_t part_bytes = 8 << 20;
};

// Makes no request. Keys may have letters, digits and "/-._~".
Result<std::shared_ptr<ObjectStore>> s3_objects(S3Options options);

}  // namespace weir
