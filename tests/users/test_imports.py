"""The modules of the Python package import each other in no circle, not even for types."""

import ast
import graphlib
import unittest

from jobs import SOURCE


def imported_by(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.ImportFrom) and node.level == 1:
            yield from [node.module] if node.module else [alias.name for alias in node.names]


class Imports(unittest.TestCase):
    def test_there_is_no_circle(self):
        modules = SOURCE.glob("bindings/python/holdfast/*.py")
        imports = {path.stem: {*imported_by(path)} for path in modules}
        self.assertIn("zarr", imports["store"])
        graphlib.TopologicalSorter(imports).prepare()  # Its CycleError names the modules.
