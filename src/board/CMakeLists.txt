weir_module(board weir_base)

add_executable(weir_board_search search_main.cc)
target_link_libraries(weir_board_search weir_board)
