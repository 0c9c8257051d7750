#include "cli/owner.h"

#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/file_system.h"

namespace weir {
namespace {

// Null if there is nobody else to become.
const passwd* other_owner(const std::string& path) {
  struct stat found = {};
  if (::geteuid() != 0 || ::stat(nearest_existing(path).c_str(), &found) != 0) return nullptr;
  return found.st_uid == 0 ? nullptr : ::getpwuid(found.st_uid);
}

Status cannot_become(const passwd& owner) {
  return io_error("cannot act as {}: {}", owner.pw_name, std::generic_category().message(errno));
}

}  // namespace

Status become_owner_of(const std::string& path) {
  const passwd* owner = other_owner(path);
  if (owner == nullptr) return ok();
  const bool became = ::initgroups(owner->pw_name, owner->pw_gid) == 0 &&
                      ::setgid(owner->pw_gid) == 0 && ::setuid(owner->pw_uid) == 0;
  return became ? ok() : cannot_become(*owner);
}

Status as_owner_of(const std::string& path, const std::function<Status()>& work) {
  const passwd* owner = other_owner(path);
  if (owner == nullptr) return work();
  if (::setegid(owner->pw_gid) != 0 || ::seteuid(owner->pw_uid) != 0) return cannot_become(*owner);
  Status outcome = work();
  WEIR_CHECK(::seteuid(0) == 0 && ::setegid(::getgid()) == 0);
  return outcome;
}

}  // namespace weir
