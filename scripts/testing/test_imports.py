"""The files of a client import each other in one direction only, also where only types are imported."""

import ast
import graphlib
import re
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

CLIENTS = Path(__file__).resolve().parents[2] / "clients"


def python_imports(file: Path) -> Iterator[Path]:
    for node in ast.walk(ast.parse(file.read_text())):
        if isinstance(node, ast.ImportFrom) and node.level:
            source = file.parents[node.level - 1].joinpath(*(node.module or "").split("."))
            for alias in node.names:
                places = [source / f"{alias.name}.py", source / alias.name / "__init__.py"]
                places += [source / "__init__.py", source.with_suffix(".py")]
                yield from [place for place in places if place.exists()][:1]


def typescript_imports(file: Path) -> Iterator[Path]:
    for path in re.findall(r'(?:from |import ?\(?)"(\.[^"]*)\.js"', file.read_text()):
        yield (file.parent / f"{path}.ts").resolve()


@pytest.mark.parametrize(
    ("files", "imports"),
    [("python/src/**/*.py", python_imports), ("typescript/src/**/*.ts", typescript_imports)],
)
def test_no_file_is_in_a_circle(files: str, imports: Callable[[Path], Iterator[Path]]) -> None:
    graph = {file: set(imports(file)) for file in CLIENTS.glob(files)}
    assert sum(map(len, graph.values())) > 100
    # This raises an error that names the files of a circle.
    graphlib.TopologicalSorter(graph).prepare()
