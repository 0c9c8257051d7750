// InfluxDB 2 names a database and a retention policy together, as the bucket `DB/POLICY`. A policy
// keeps series apart, so that is also the db's name here, except under the default policy.
#pragma once

#include <string>
#include <string_view>

#include "net/http.h"

namespace weir {

inline std::string db_of_bucket(std::string_view bucket) {
  for (const std::string_view default_policy : {"/autogen", "/"}) {
    if (bucket.ends_with(default_policy))
      return std::string(bucket.substr(0, bucket.size() - default_policy.size()));
  }
  return std::string(bucket);
}

// Of a write in either version's form.
inline std::string database_of(const HttpRequest& request) {
  return db_of_bucket(request.query.contains("bucket")
                          ? request.parameter("bucket")
                          : request.parameter("db") + "/" + request.parameter("rp"));
}

}  // namespace weir
