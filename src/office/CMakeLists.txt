weir_module(office weir_base weir_node weir_span weir_store weir_query weir_link weir_gateway weir_consensus
  weir_board)

if(TARGET office_test)
  target_link_libraries(office_test weir_relay)
endif()
