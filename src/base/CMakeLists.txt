find_library(libcsv csv REQUIRED)
weir_module(base
  absl::status absl::statusor absl::strings absl::time absl::flat_hash_map absl::flat_hash_set
  absl::btree absl::any_invocable absl::cleanup absl::function_ref fmt::fmt spdlog::spdlog
  Boost::json OpenSSL::Crypto PkgConfig::xxhash PkgConfig::sodium ${prometheus_core}
  ${libcsv} Threads::Threads)
set_source_files_properties(version.cc PROPERTIES
  COMPILE_DEFINITIONS WEIR_VERSION="${PROJECT_VERSION}")
