#include "base/printable.h"
#include "cli/command.h"

namespace weir {
namespace {

void print_outcome(const boost::json::object& answer) {
  const bool deleted = answer.at("deleted").as_bool();
  const int64_t samples = answer.at("samples").as_int64();
  const int64_t series = answer.at("series").as_int64();
  fmt::print("{} {} samples of {} series\n", deleted ? "Deleted" : "Would delete", samples, series);
  const boost::json::array& examples = answer.at("examples").as_array();
  for (const auto& name : examples) fmt::print("  {}\n", printable(name.as_string()));
  if (std::cmp_less(examples.size(), series)) fmt::print("  ...\n");
  if (series == 0) {
    fmt::print(
        "The plant knows no such series. The office has some only if the plant was restored or "
        "rebuilt.\n");
  }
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
  auto target = arguments.target();
  return [=]() -> Status {
    const Target::Call call{.method = "POST",
                            .path = "/delete",
                            .parameters = {{"db", *db},
                                           {"key", *key},
                                           {"field", *field},
                                           {"from", *from},
                                           {"until", *until},
                                           {"confirm", fmt::to_string(*confirm)}},
                            .timeout = 1h,
                            .has_ticket = *confirm};
    WEIR_ASSIGN(const boost::json::object answer, target->fetch_json(call));
    print_outcome(answer);
    return ok();
  };
}

const Command kDelete("delete", "Delete a range of samples at a plant, and so at the office",
                      declare);

}  // namespace
}  // namespace weir
