#include "cli/command.h"
#include "feed/any_node.h"
#include "feed/follower.h"

namespace weir {
namespace {

const Command kFollow(
    "follow", "Print every write and delete as a line of JSON", [](Arguments& arguments) {
      auto cursor = arguments.filter("--cursor", "A file in which to note how far it has come");
      auto since = arguments.option<std::string>(
          "--since", "Where to begin if there is no such file yet: start, now or a mark", "start");
      auto condition =
          arguments.filter("--where", "A condition in SQL, such as \"source = 's01'\"");
      auto tags = arguments.flag("--tags", "Add the measurement and the tags to each line");
      auto marks = arguments.flag("--marks", "Also print each mark that it reaches");
      auto once = arguments.flag("--once", "Stop when it has caught up");
      auto target = arguments.target();
      return [=] {
        WEIR_ASSIGN(const std::vector<std::string> urls, split_urls(target->url));
        return follow(
            {urls, target->credentials, *cursor, *since, *condition, *tags, *marks, *once});
      };
    });

}  // namespace
}  // namespace weir
