// A bucket of any store that speaks S3. Requests name the bucket in their path.
#pragma once

#include "base/object_store.h"

namespace weir {

struct S3Options {
  std::string url;       // s3://BUCKET, or s3://BUCKET/FOLDER
  std::string endpoint;  // http(s)://HOST[:PORT]
  std::string region;
  std::string key_id;
  std::string secret;
  std::string authority;  // a file of certificates; empty for the system's
};

// Makes no request. Keys may have letters, digits and "/-._~".
Result<std::shared_ptr<ObjectStore>> s3_objects(S3Options options);

}  // namespace weir
