weir_module(simulation weir_fake weir_office weir_plant weir_relay)

add_executable(weir_sim sim_main.cc)
target_link_libraries(weir_sim weir_simulation)
