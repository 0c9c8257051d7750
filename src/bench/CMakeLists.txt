add_executable(span_bench span_main.cc)
target_link_libraries(span_bench weir_span weir_demo weir_plant)

add_executable(store_bench store_main.cc)
target_link_libraries(store_bench weir_store weir_demo)
