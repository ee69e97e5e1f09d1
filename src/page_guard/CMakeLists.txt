# PostgreSQL loads this library, and has no sanitizer runtime.
add_library(page_guard_preload MODULE interposers.cc loader.cc page_table.cc replayed_wal.cc server_functions.cc)
target_include_directories(page_guard_preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(page_guard_preload PRIVATE -fno-sanitize=all -fvisibility=hidden -U_FORTIFY_SOURCE)
target_link_options(page_guard_preload PRIVATE -fno-sanitize=all -Wl,-z,defs -Wl,-z,now)
target_link_libraries(page_guard_preload PRIVATE isal)

fta_add_module(page_guard LIBRARIES fta_common)
set_source_files_properties(page_guard.cc PROPERTIES
                            COMPILE_DEFINITIONS FTA_PAGE_GUARD_LIBRARY="$<TARGET_FILE:page_guard_preload>"
                            OBJECT_DEPENDS ${CMAKE_CURRENT_BINARY_DIR}/libpage_guard_preload.so)
add_dependencies(fta_page_guard page_guard_preload)
# The programs of FTA keep the functions of libc.
get_target_property(sources fta_page_guard SOURCES)
list(FILTER sources EXCLUDE REGEX "/(interposers|loader|replayed_wal|server_functions)\\.cc$")
set_target_properties(fta_page_guard PROPERTIES SOURCES "${sources}")
