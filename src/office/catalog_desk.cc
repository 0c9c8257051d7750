#include "office/catalog_desk.h"

#include "base/await.h"

namespace weir::office {
namespace {

constexpr Duration kCommandTimeout = 10s;

}  // namespace

Result<SensorsVersion> CatalogDesk::version_in_force() const {
  return await<Result<SensorsVersion>>(runtime, kCommandTimeout, [&node = office](auto reply) {
    node.confirm([&node, reply = std::move(reply)](const auto& confirmed) mutable {
      if (!confirmed.ok()) return reply(confirmed.status());
      reply(newest_version(node.directory().sensors.value));
    });
  });
}

Result<std::string> CatalogDesk::commit(const HttpRequest& request, const std::string& action,
                                        const std::string& summary, SensorEdits edits,
                                        bool is_copied) const {
  WEIR_TRY(request.check_still_wanted());
  const OfficeCommand command{
      .verb = action,
      .arguments = {{"summary", summary}, {"copied", fmt::to_string(is_copied)}},
      .actor = request.principal,
      .sensors = std::move(edits)};
  return await<Result<std::string>>(
      runtime, kCommandTimeout,
      [&node = office, command](auto reply) { node.run(command, std::move(reply)); });
}

}  // namespace weir::office
