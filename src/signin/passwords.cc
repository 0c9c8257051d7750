#include "signin/passwords.h"

#include <absl/cleanup/cleanup.h>

namespace weir::signin {
namespace {

constexpr ptrdiff_t kLoginsMax = 16;
constexpr Duration kLoginPatience = 3s;
constexpr Duration kAskEveryMax = 1min;
constexpr Duration kEnded = Duration::min();

// An unknown name is answered as a wrong password is.
Status wrong_password() { return absl::UnauthenticatedError("password authentication failed"); }

}  // namespace

Passwords::Passwords(const Options& options)
    : options_(options),
      logins_(kLoginsMax),
      asker_([this](const std::stop_token& stop) { keep_asking(stop); }) {}

Result<Passwords::Session> Passwords::log_in(const std::string& name, const std::string& password,
                                             std::string& proved) {
  if (!principal_name(name).ok()) return wrong_password();
  if (!logins_.try_acquire_for(kLoginPatience))
    return unavailable("too many are signing in: try again");
  const absl::Cleanup leave = [this] { logins_.release(); };
  const Duration asked_at = monotonic_now();
  WEIR_ASSIGN(LdapConnection directory, LdapConnection::open(options_.ldap));
  const Result<LdapConnection::Entry> entry = directory.find(name);
  if (absl::IsNotFound(entry.status())) return wrong_password();
  WEIR_TRY(entry.status());
  const Status checked = directory.check_password(entry->dn, password);
  WEIR_TRY(absl::IsUnauthenticated(checked) ? wrong_password() : checked);

  const Principal principal = principal_of(entry->person, options_.groups);
  proved = principal.name;
  WEIR_TRY(principal.standing);
  const std::shared_ptr<Watched> watched(
      new Watched{entry->dn, entry->person.name, password, principal, asked_at + options_.lasts});
  const std::scoped_lock lock(mutex_);
  watched_.push_back(watched);
  return Session{principal, [watched] {
                   const Duration until = watched->until;
                   if (until == kEnded) return forbidden("this person's rights have changed");
                   if (monotonic_now() < until) return ok();
                   return forbidden("the directory has not confirmed this sign-in in time");
                 }};
}

Status Passwords::reachability() const {
  const std::scoped_lock lock(mutex_);
  return asked_;
}

// It connects even without sessions, so that a fault shows before someone meets it.
Status Passwords::ask_about(const std::vector<std::shared_ptr<Watched>>& sessions) const {
  WEIR_ASSIGN(LdapConnection directory, LdapConnection::open(options_.ldap));
  const Duration asked_at = monotonic_now();
  std::map<std::string, Result<LdapConnection::Entry>> entries;
  for (const std::shared_ptr<Watched>& session : sessions) {
    if (!entries.contains(session->name))
      entries.emplace(session->name, directory.find(session->name));
  }
  // Each is tried once, so that a changed password locks nobody out.
  std::map<std::pair<std::string, std::string>, Status> logins;
  const auto judge = [&](const Watched& session) -> Status {
    WEIR_ASSIGN(const LdapConnection::Entry entry, entries.at(session.name));
    const Principal now = principal_of(entry.person, options_.groups);
    WEIR_TRY(now.standing);
    if (entry.dn != session.dn || now.scope != session.principal.scope)
      return forbidden("it has changed");
    const auto [login, is_new] = logins.try_emplace({session.dn, session.password});
    if (is_new) login->second = directory.check_password(session.dn, session.password);
    return login->second;
  };
  Status asked;
  for (const std::shared_ptr<Watched>& session : sessions) {
    if (asked_at >= session->until.load()) continue;
    const Status stands = judge(*session);
    if (absl::IsUnavailable(stands)) {
      asked = stands;
    } else {
      session->until = stands.ok() ? asked_at + options_.lasts : kEnded;
    }
  }
  return asked;
}

void Passwords::keep_asking(const std::stop_token& stop) {
  std::condition_variable_any never;
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    watched_.remove_if([](const std::weak_ptr<Watched>& one) { return one.expired(); });
    std::vector<std::shared_ptr<Watched>> sessions;
    for (const std::weak_ptr<Watched>& one : watched_) {
      if (auto session = one.lock()) sessions.push_back(std::move(session));
    }
    lock.unlock();
    const Status asked = ask_about(std::exchange(sessions, {}));
    lock.lock();
    asked_ = asked;
    never.wait_for(lock, stop, std::min(options_.lasts / 3, kAskEveryMax), [] { return false; });
  }
}

}  // namespace weir::signin
