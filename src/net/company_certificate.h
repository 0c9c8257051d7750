// A company's own server certificate, which a client port shows beside the site's. A client that
// asks for one of its names gets it. The others, such as gateways that trust only the site's
// authority and call by address, get the site's.
#pragma once

#include <mutex>

#include "net/tls.h"

namespace weir {

// Thread-safe.
class CompanyCertificate {
 public:
  explicit CompanyCertificate(TlsFiles files) : files_(std::move(files)) {}

  // Makes `site` turn to `company` for its names. The result keeps both alive.
  static TlsContext offer_beside(const TlsContext& site,
                                 const std::shared_ptr<CompanyCertificate>& company);

  // Takes the files if they have changed. After an error, the earlier ones stay in use.
  Status read();
  // Null before the first `read` has succeeded.
  TlsContext context() const;
  const std::string& path() const { return files_.certificate; }

 private:
  const TlsFiles files_;
  mutable std::mutex mutex_;
  std::string contents_;  // of both files, as `context_` has them
  TlsContext context_;
};

// The wall time at which the first certificate of the context's own chain ends.
int64_t chain_end_ns(const TlsContext& context);
// The same for the last to end of the authorities that it trusts.
int64_t authorities_end_ns(const TlsContext& context);

}  // namespace weir
