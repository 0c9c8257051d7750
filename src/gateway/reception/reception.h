// Where a gateway's files come in, from uploads and from a landing folder. It verifies and counts
// each, and leaves the rest to its owner. It also keeps the files that cannot be judged yet: those
// of a later format, and those whose keys are in doubt.
#pragma once

#include "base/metrics.h"
#include "gateway/reception/deferred_uploads.h"
#include "gateway/reception/early_answers.h"
#include "gateway/reception/landing.h"
#include "gateway/reception/too_new_files.h"
#include "gateway/reception/too_old_files.h"

namespace weir::gateway {

class Reception {
 public:
  struct Options {
    std::string section;  // of its settings, and of its metrics' names: "office" or "gateway"
    std::string data_folder;
    LandingOptions landing;
    uint64_t deferred_bytes_max = 0;  // for each chain
    uint64_t too_new_bytes_max = 0;
  };
  // Gets each file whose head has been read, also a rejected one. It must call `finish` or `defer`
  // in the end.
  using Route = std::function<void(const UploadPtr&)>;

  // `damaged` gets each file with a sound head that is cut or corrupt, even if it may yet grow.
  Reception(Environment environment, Options options, Route route, Route damaged);

  void start();
  void set_keys(Keyring keyring);
  const Keyring& keys() const { return *keyring_; }
  void take(Offer offer);

  // Verifies it again after `delay`, by the keys of that time.
  void retry(const UploadPtr& upload, Duration delay);
  // Finishes it with the error `why`, and first keeps it if a diode has uploaded it. A file in a
  // folder stays there, and `weir import` says that it failed.
  void defer(const UploadPtr& upload, const Status& why);
  void finish(const UploadPtr& upload, const Status& status);
  // Deferred files are taken in again while their source `is_ready`. Call it every tick.
  void offer_deferred(absl::FunctionRef<bool(const std::string& source)> is_ready);

  // By outcome.
  const std::map<std::string, uint64_t>& files() const { return files_; }
  uint64_t received_bytes() const { return received_bytes_; }
  const std::map<std::string, DeferredUploads>& deferred() const { return deferred_; }
  uint64_t deferred_bytes() const;
  uint64_t too_new_bytes() const { return too_new_.bytes(); }
  uint64_t landing_files() const { return landing_.waiting_files(); }
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  void verify(const UploadPtr& upload);
  void take_verified(const UploadPtr& upload, const Status& read);
  DeferredUploads& deferred_of(const std::string& source);
  void take_deferred(std::shared_ptr<const File> file, Callback<Result<bool>> done);

  Environment environment_;
  Options options_;
  Route route_;
  Route damaged_;
  std::shared_ptr<const Keyring> keyring_ = std::make_shared<Keyring>();
  size_t verifying_ = 0;                             // on lanes, and not to be overtaken
  std::map<std::string, DeferredUploads> deferred_;  // by source
  EarlyAnswers early_answers_;
  TooNewFiles too_new_;
  TooOldFiles too_old_;
  Landing landing_;

  std::map<std::string, uint64_t> files_;
  uint64_t received_bytes_ = 0;
  std::optional<std::pair<Duration, std::string>> last_stranger_;
};

}  // namespace weir::gateway
