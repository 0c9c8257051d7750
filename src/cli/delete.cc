#include "base/printable.h"
#include "cli/command.h"

namespace weir {
namespace {

void print_reach(const boost::json::object& answer) {
  fmt::print("from {} until {}\n", printable(answer.at("from").as_string()),
             printable(answer.at("until").as_string()));
  if (!answer.at("uncounted").as_bool()) {
    return fmt::print("If this plant was restored or rebuilt, the office may have more to lose.\n");
  }
  fmt::print("{}, so the count leaves out what the office loses.\n",
             answer.at("series").as_int64() == 0
                 ? "The plant knows no such series"
                 : "The range reaches past what the plant still keeps");
  if (!answer.at("deleted").as_bool()) {
    fmt::print("Look at the range there. Deleting it needs --accept uncounted.\n");
  }
}

void print_outcome(const boost::json::object& answer) {
  const bool deleted = answer.at("deleted").as_bool();
  const int64_t samples = answer.at("samples").as_int64();
  const int64_t series = answer.at("series").as_int64();
  fmt::print("{} {} samples of {} series\n", deleted ? "Deleted" : "Would delete", samples, series);
  const boost::json::array& examples = answer.at("examples").as_array();
  for (const auto& name : examples) fmt::print("  {}\n", printable(name.as_string()));
  if (std::cmp_less(examples.size(), series)) fmt::print("  ...\n");
  print_reach(answer);
  if (!deleted) fmt::print("This was a dry run. Add --confirm to delete.\n");
}

Action declare(Arguments& arguments) {
  auto key = arguments.required<std::string>(
      "key", "A measurement and any of its tags, as in line protocol: meter,bay=7");
  auto field = arguments.filter("--field", "Only this field");
  auto db = arguments.option<std::string>("--db", "The database, if the writer named one");
  auto from = arguments.required<std::string>("--from", "RFC 3339 or nanoseconds, included");
  auto until = arguments.required<std::string>("--until", "RFC 3339 or nanoseconds, not included");
  auto confirm = arguments.flag("--confirm", "Delete; without this it is a dry run");
  auto accept = arguments.option<std::string>(
      "--accept", "`uncounted`: also delete what only the office still has");
  auto target = arguments.target();
  return [=]() -> Status {
    Target::Call call{.method = "POST",
                      .path = "/delete",
                      .parameters = {{"db", *db},
                                     {"key", *key},
                                     {"field", *field},
                                     {"from", *from},
                                     {"until", *until},
                                     {"confirm", fmt::to_string(*confirm)}},
                      .timeout = 1h,
                      .has_ticket = *confirm};
    if (!accept->empty()) call.parameters.insert(call.parameters.end(), {"accept", *accept});
    WEIR_ASSIGN(const boost::json::object answer, target->fetch_json(call));
    print_outcome(answer);
    return ok();
  };
}

const Command kDelete("delete", "Delete a range of samples at a plant, and so at the office",
                      declare);

}  // namespace
}  // namespace weir
