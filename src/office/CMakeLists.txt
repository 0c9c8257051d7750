weir_module(office weir_base weir_node weir_span weir_store weir_link weir_consensus)
set_source_files_properties(state_file_test.cc PROPERTIES
  COMPILE_DEFINITIONS WEIR_GOLDEN="${CMAKE_SOURCE_DIR}/tests/golden/")
