"""`make lint` finds a cycle of imports, however it is written."""

import pytest

from tools.check_includes import import_cycle

IMPORTS = [
    "from ..a import x",
    "from .. import a",
    "import package.a",
    "from package.a import x",
    "def later():\n    from ..a import x",
    "if TYPE_CHECKING:\n    from ..a import x",
]


@pytest.mark.parametrize("back", IMPORTS)
def test_a_cycle_is_named(tmp_path, back):
    package = tmp_path / "package"
    (package / "inner").mkdir(parents=True)
    (package / "a.py").write_text("import os\nfrom .inner.b import y")
    (package / "inner/b.py").write_text("import math")
    assert import_cycle(package) == []
    (package / "inner/b.py").write_text(back)
    assert set(import_cycle(package)) == {"a.py", "inner/b.py"}
