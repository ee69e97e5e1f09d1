add_executable(ftad ftad.cc tsan_options.cc)
target_link_libraries(ftad fta_admin fta_buffer fta_catalog fta_common fta_disk fta_gateway fta_http fta_node fta_scheduler fta_tape)
set_target_properties(ftad PROPERTIES ENABLE_EXPORTS ON)  # For the function names in a stack dump.

add_executable(fta fta.cc tsan_options.cc)
target_link_libraries(fta fta_cli)

add_executable(fta-bench fta_bench.cc tsan_options.cc)
target_link_libraries(fta-bench fta_control_plane fta_replay fta_simulator fta_stream)
add_dependencies(fta-bench fta ftad)
