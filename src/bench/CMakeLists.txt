add_executable(span_bench span_main.cc)
target_link_libraries(span_bench weir_span weir_demo weir_plant)
