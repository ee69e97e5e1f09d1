add_executable(election-simulation executor.cc main.cc member.cc schedule.cc server.cc)
target_link_libraries(election-simulation fta_catalog_member)
add_test(NAME election_simulation COMMAND election-simulation 1 1000)
