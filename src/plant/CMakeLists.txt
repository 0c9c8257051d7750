weir_module(plant weir_link weir_consensus weir_store weir_node)
set_source_files_properties(format_test.cc PROPERTIES
  COMPILE_DEFINITIONS WEIR_GOLDEN="${CMAKE_SOURCE_DIR}/tests/golden/")
