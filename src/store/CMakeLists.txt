weir_module(store weir_span)
set_source_files_properties(ledger_test.cc PROPERTIES
  COMPILE_DEFINITIONS WEIR_GOLDEN="${CMAKE_SOURCE_DIR}/tests/golden/")
