# Only the parsers are compiled, not their whole modules.
set(parser_sources auth/crypto.cc auth/principal.cc bench/replay/trace.cc buffer/replica_file.cc catalog/protocol.cc
                   cli/path_list.cc gateway/header_fields.cc gateway/item_parser.cc gateway/paths.cc http/channel.cc
                   http/connection.cc http/message.cc http/socket.cc http/tcp_tuning.cc http/tls_context.cc
                   tape/format.cc tape/record.cc)
list(TRANSFORM parser_sources PREPEND ${PROJECT_SOURCE_DIR}/src/)
add_library(fuzzed_parsers STATIC entry_point.cc ${parser_sources})
target_link_libraries(fuzzed_parsers PUBLIC fta_common Boost::url OpenSSL::SSL jwt)

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzz.cc)
foreach(source ${fuzzer_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} fuzzed_parsers)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  set(corpus_directory ${CMAKE_CURRENT_BINARY_DIR}/${name}_corpus)
  file(MAKE_DIRECTORY ${corpus_directory})
  add_test(NAME ${name} COMMAND sh -c "exec \"$@\" -max_total_time=\${FUZZ_DURATION_S:-60}" sh $<TARGET_FILE:${name}>
           -verbosity=0 -print_final_stats=1 -timeout=20 -use_value_profile=1 ${corpus_directory} ${CMAKE_CURRENT_SOURCE_DIR}/seeds)
endforeach()
