"""Checks that each CMakeLists.txt of src/ names exactly the modules that its sources include, without a cycle."""
import graphlib
import re
import sys
from pathlib import Path


def main() -> None:
    directories = {path.parent.name: path.parent for path in Path("src").rglob("CMakeLists.txt")}
    dependencies = {}
    errors = []
    for name, directory in sorted(directories.items()):
        others = directories.keys() - {name}
        source = "".join(path.read_text() for path in directory.iterdir() if path.suffix in (".h", ".cc"))
        included = others & set(re.findall(r'^#include "(?:bench/)?(\w+)/', source, re.MULTILINE))
        declared = others & set(re.findall(r"\bfta_(\w+)", (directory / "CMakeLists.txt").read_text()))
        errors += [f"{directory} includes {other}/ but does not link fta_{other}" for other in included - declared]
        errors += [f"{directory} links fta_{other} but does not include {other}/" for other in declared - included]
        dependencies[name] = included
    try:
        graphlib.TopologicalSorter(dependencies).prepare()
    except graphlib.CycleError as error:
        errors.append(f"dependency cycle: {' <- '.join(error.args[1])}")
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
