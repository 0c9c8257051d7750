#include "base/printable.h"
#include "cli/command.h"

namespace weir {
namespace {

using Texts = std::map<std::string, std::shared_ptr<std::string>>;

Status send(const Target& target, Target::Call call, const Texts& texts) {
  call.path = "/admin/amendments";
  for (const auto& [name, text] : texts) call.parameters.emplace_back(name, *text);
  WEIR_ASSIGN(const boost::json::object answer, target.fetch_json(call));
  fmt::print("{}\n", printable(answer.at("done").as_string()));
  return ok();
}

Action declare_amend(Arguments& arguments) {
  const auto option = [&](const char* name, const char* help) {
    return arguments.option<std::string>(name, help);
  };
  const Texts texts{
      {"source", arguments.required<std::string>("source", "The meter's substation")},
      {"key", arguments.required<std::string>("key", "Its key, such as meter,id=1")},
      {"field", arguments.required<std::string>("field", "Its register, such as wh")},
      {"db", option("--db", "Its database, if the writer named one")},
      {"at", option("--at", "The time of a reading, such as 2024-11-01T00:00:00+01:00")},
      {"value", option("--value", "What the register showed then, before any scale")},
      {"disregard_from",
       option("--disregard-from", "Instead, ignore the plant's readings from this time")},
      {"until", option("--until", "Until this time, which is not included")},
      {"reason", arguments.required<std::string>("--reason", "Why, for the record")}};
  auto estimated = arguments.flag("--estimated", "The value was not read from the meter");
  auto target = arguments.target();
  return [=] {
    return send(*target,
                {.method = "POST", .parameters = {{"estimated", fmt::to_string(*estimated)}}},
                texts);
  };
}

Action declare_withdraw(Arguments& arguments) {
  const Texts texts{
      {"number", arguments.required<std::string>("number", "As in the table amendments")},
      {"reason", arguments.required<std::string>("--reason", "Why, for the record")}};
  auto target = arguments.target();
  return [=] { return send(*target, {.method = "DELETE"}, texts); };
}

const Command kAmend("amend", "Record a meter reading at the office, for billing", declare_amend);
const Command kWithdraw("withdraw", "Take an amendment out of force", declare_withdraw);

}  // namespace
}  // namespace weir
