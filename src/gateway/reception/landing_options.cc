#include "gateway/reception/landing_options.h"

#include <filesystem>

namespace weir::gateway {

Status LandingOptions::check_apart_from(const std::string& data_folder) const {
  const auto normal = [](const std::string& path) {
    return (std::filesystem::absolute(path) / "").lexically_normal().string();
  };
  if (folder.empty() || !normal(data_folder).starts_with(normal(folder))) return ok();
  return invalid("must be a folder of its own, not one that holds node.data");
}

}  // namespace weir::gateway
