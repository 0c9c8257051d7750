weir_module(fake weir_base)
set_source_files_properties(golden.cc PROPERTIES
  COMPILE_DEFINITIONS WEIR_GOLDEN="${CMAKE_SOURCE_DIR}/tests/golden/")
