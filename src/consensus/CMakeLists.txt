weir_module(consensus weir_base)

add_executable(weir_log_bench log_bench_main.cc)
target_link_libraries(weir_log_bench weir_consensus weir_net)
