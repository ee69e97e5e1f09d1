// Field reflection for the JSON and configuration converters.
#pragma once

#include <boost/describe.hpp>
#include <boost/mp11/algorithm.hpp>

// Placed inside a struct: lists the fields that are converted, by name. Inherited fields can be listed too.
#define FTA_FIELDS(Type, ...) BOOST_DESCRIBE_CLASS(Type, (), (__VA_ARGS__), (), ())

namespace fta {

template <class T>
concept HasFields = boost::describe::has_describe_members<T>::value;

template <class T>
concept NamedEnum = boost::describe::has_describe_enumerators<T>::value;

// Calls visit(name, field) for each listed field of `object`.
template <class T, class Visitor>
void visit_fields(T& object, Visitor visit) {
  using Fields = boost::describe::describe_members<std::remove_const_t<T>, boost::describe::mod_public>;
  boost::mp11::mp_for_each<Fields>([&](auto field) { visit(field.name, object.*field.pointer); });
}

template <NamedEnum T>
const char* get_name(T enumerator) {
  return boost::describe::enum_to_string(enumerator, "unknown");
}

}  // namespace fta
