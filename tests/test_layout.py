"""pytest imports the test files outside packages by their names alone, so a repeated name is an error."""

from collections import Counter
from pathlib import Path


def test_names_of_test_files_are_unique():
    paths = Path(__file__).parent.rglob("test_*.py")
    counts = Counter(path.name for path in paths if not path.with_name("__init__.py").exists())
    assert [name for name, count in counts.items() if count > 1] == []
