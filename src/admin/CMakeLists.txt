fta_add_module(admin LIBRARIES fta_catalog fta_common fta_http fta_node)

# Compiles the status page's files into the program.
foreach(name index.html status.css status.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ui/${name})
  file(READ ui/${name} content)
  file(CONFIGURE OUTPUT ${name}.inc CONTENT "R\"fta_ui(@content@)fta_ui\"" @ONLY)
endforeach()
target_include_directories(fta_admin PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
