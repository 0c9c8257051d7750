#include "link/outbox/server_outbox.h"

#include "base/log.h"

namespace weir {
namespace {

// A refusal may have been a passing fault.
constexpr auto kStagedAgainAfter = std::chrono::minutes(1);

bool is_refusal(const Status& status) {
  return absl::IsPermissionDenied(status) || absl::IsNotFound(status);
}

}  // namespace

Status ServerOutbox::prepare() {
  // The diode might send each probe on.
  if (refused_at_) return waiting().status();
  Status probed = upload(staged_, staged_, {});
  if (probed.ok()) probed = remove(staged_);
  if (!is_refusal(probed)) return probed;
  WEIR_TRY(upload_directly(probe_, {}));
  remove(probe_).IgnoreError();
  return ok();
}

Status ServerOutbox::put(const std::string& name, const std::vector<SharedBytes>& pieces) {
  if (!refused_at_ || Clock::now() - *refused_at_ >= kStagedAgainAfter) {
    const Status renamed = upload(staged_, name, pieces);
    if (!is_refusal(renamed)) {
      if (renamed.ok()) refused_at_.reset();
      return renamed;
    }
    remove(staged_).IgnoreError();
    if (refused_at_) refused_at_ = Clock::now();
  }
  return upload_directly(name, pieces);
}

Status ServerOutbox::upload_directly(const std::string& name,
                                     const std::vector<SharedBytes>& pieces) {
  const Status uploaded = upload(name, name, pieces);
  if (!uploaded.ok()) {
    refused_at_.reset();
  } else if (!refused_at_) {
    log::info("the outbox's server takes no file by way of {}, so files go under their own names",
              staged_);
    refused_at_ = Clock::now();
  }
  return uploaded;
}

}  // namespace weir
