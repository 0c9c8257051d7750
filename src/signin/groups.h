// What a person may do, by the groups that the company's directory puts them in.
#pragma once

#include <set>

#include "net/http_server.h"

namespace weir::signin {

struct Group {
  std::string name;  // as the directory spells it
  Role role = Role::read;
  TokenScope scope;
};

struct Person {
  std::string name;
  std::set<std::string> groups;
};

// "person:NAME", which no token can be called. It is safe in a file's name and a line of a log, and
// two names never give the same.
Result<std::string> principal_name(std::string_view name);

// The highest role, and all that any of the groups sees. Its standing is an error if there is no
// such group, or if one scope cannot hold exactly what they see together.
Principal principal_of(const Person& person, const std::vector<Group>& groups);

}  // namespace weir::signin
