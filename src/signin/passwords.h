// Sessions that people open with their company's password. A thread asks the directory about each
// again and again, and a session ends once the directory has not vouched for it for `lasts`. It
// logs in as the person each time, since directories have many ways to disable an account, and not
// all of them can be read.
#pragma once

#include <condition_variable>
#include <list>
#include <semaphore>
#include <thread>

#include "signin/ldap_connection.h"

namespace weir::signin {

// Thread-safe.
class Passwords {
 public:
  struct Session {
    Principal principal;
    TokenPass::Check check;  // never blocks. The directory is asked for as long as a copy lives
  };

  explicit Passwords(const Options& options);

  // Blocks. `proved` gets the person's name even if they are refused.
  Result<Session> log_in(const std::string& name, const std::string& password, std::string& proved);
  // Why the directory could not be asked last time.
  Status reachability() const;

 private:
  struct Watched {
    std::string dn;
    std::string name;
    std::string password;
    Principal principal;
    std::atomic<Duration> until;  // on the monotonic clock
  };

  void keep_asking(const std::stop_token& stop);
  Status ask_about(const std::vector<std::shared_ptr<Watched>>& sessions) const;

  const Options options_;
  std::counting_semaphore<> logins_;
  mutable std::mutex mutex_;
  std::list<std::weak_ptr<Watched>> watched_;
  Status asked_;
  std::jthread asker_;
};

}  // namespace weir::signin
