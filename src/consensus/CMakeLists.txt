weir_module(consensus weir_base)
if(TARGET consensus_test)
  target_compile_definitions(consensus_test PRIVATE WEIR_GOLDEN="${CMAKE_SOURCE_DIR}/tests/golden")
endif()

add_executable(weir_log_bench log_bench_main.cc)
target_link_libraries(weir_log_bench weir_consensus weir_net)
