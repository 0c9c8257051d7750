add_executable(span_bench span_main.cc)
target_link_libraries(span_bench weir_span weir_demo weir_lines)

add_executable(store_bench store_main.cc)
target_link_libraries(store_bench weir_query weir_demo)

add_executable(weir_log_bench log_main.cc)
target_link_libraries(weir_log_bench weir_consensus weir_net)

add_executable(link_catch_up catch_up_main.cc plain_main.cc)
target_link_libraries(link_catch_up weir_gateway weir_relay weir_fake)

add_executable(exchange_bench exchange_main.cc)
target_link_libraries(exchange_bench weir_store weir_net)

add_executable(link_pacing pacing_main.cc plain_main.cc)
target_link_libraries(link_pacing weir_link weir_fake)

add_executable(weir_plants plants_main.cc plain_main.cc)
target_link_libraries(weir_plants weir_plant weir_demo)

add_executable(aged_store aged_main.cc)
target_link_libraries(aged_store weir_store)

add_executable(link_code code_main.cc plain_main.cc)
target_link_libraries(link_code weir_link)

add_executable(weir_board_bench board_main.cc)
target_link_libraries(weir_board_bench weir_board weir_net)

add_executable(small_bench small_main.cc)
target_link_libraries(small_bench weir_sql)

add_executable(link_sweep sweep_main.cc plain_main.cc)
target_link_libraries(link_sweep weir_link)

add_executable(transfer_bench transfer_main.cc)
target_link_libraries(transfer_bench weir_transfer)

add_executable(transfer_model transfer_model_main.cc plain_main.cc)
target_link_libraries(transfer_model weir_transfer weir_fake)

add_executable(settle_bench settle_main.cc)
target_link_libraries(settle_bench weir_store)
