// Lets people use an office with their company's account (docs/operate/sign-in.md).
#pragma once

#include "node/host.h"
#include "signin/passwords.h"

namespace weir::signin {

class Issuer;

class SignIn {
 public:
  // Before the host runs. It must outlive the host's serving.
  static Result<std::unique_ptr<SignIn>> mount(Host& host);
  ~SignIn();

  // Null unless `signin.ldap` is set.
  Passwords* passwords() const { return passwords_.get(); }
  // From any thread.
  std::vector<Alarm> alarms() const;

 private:
  SignIn();

  std::unique_ptr<Issuer> issuer_;
  std::unique_ptr<Passwords> passwords_;
  mutable std::atomic<Duration> sound_at_ = monotonic_now();
};

}  // namespace weir::signin
