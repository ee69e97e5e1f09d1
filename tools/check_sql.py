"""Checks the style of the catalog's SQL functions. tests/catalog runs plpgsql_check on their meaning."""
import re
import sys
from collections.abc import Iterator
from pathlib import Path

MAX_COLUMN_COUNT = 120
STRING_OR_COMMENT = re.compile(r"'[^']*'|--.*")
BARE_HINT = re.compile(r"(?<!SELECT value) \+ 0(?![.\d])")
LARGE_NUMBER = re.compile(r"(?<![\w.])(?<!bit\()\d{3,}\b")
CONSTANT_DEFINITION = re.compile(r" CONSTANT | IMMUTABLE RETURN ")


def find_errors(line: str) -> Iterator[str]:
    code = STRING_OR_COMMENT.sub("", line)
    if len(line) > MAX_COLUMN_COUNT:
        yield f"the line has {len(line)} columns; the limit is {MAX_COLUMN_COUNT}"
    if "\t" in line or line != line.rstrip():
        yield "tab or trailing space"
    if BARE_HINT.search(code):
        yield "use bypass_index(column) instead of the planner hint `column + 0`"
    if (number := LARGE_NUMBER.search(code)) and not CONSTANT_DEFINITION.search(code):
        yield f"name the number {number[0]} with a CONSTANT or an IMMUTABLE function"


def main() -> None:
    errors = [f"{path}:{line_number}: {error}"
              for path in sorted(Path("src/catalog/functions").glob("*.sql"))
              for line_number, line in enumerate(path.read_text().splitlines(), 1)
              for error in find_errors(line)]
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
